# A row with `No transfer fee (do not pay)` under `instruction` was paid

Case `neutral-action-ignores-parentheses`, found by an independent test of the importer, by a model.

Cause: [the exception for a negated advice or fee](instruction-note-refused-as-action.md) was matched after `splitName`, which deletes bracketed text and punctuation.

Fix: `neutralAction` is matched against the trimmed cell, ignoring only case. Any further character keeps the refusal, also in `Block trade (sanctions hit)`.

Cost: harmless variants, such as `No transfer fee.` and `BLOCK_TRADE`, make a file invalid.

Open, not tried: exactly `Block trade` is accepted in every action column, also under `decision`, where it can be a command.

Tests: `TestNeutralActionWithAnyFurtherCharacterIsRefused` and `TestKnownIssueBlockTradeIsAcceptedAsADecision`.
