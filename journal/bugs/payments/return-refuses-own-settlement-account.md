# A return's `SttlmAcct` was compared with empty accounts

Case `return-refuses-own-settlement-account`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** With `--agents`, a return without agents was refused for its own account. Without that file, another account of the firm was ignored.

**Cause.** The reader compared it before the original had supplied the accounts.

**Fix.** The search for the original compares it. A later test, by a model, found that a third firm's account still passed without `--agents`, as one in an
agent's own books. An account of any member now counts as one on the ledger. Unless its owner is a validator, that takes one read of its declaration.

**Tests.** `TestSettlementAccountOfAReturnIsComparedWithItsOriginal`, `TestReturnWithAParticipantsSettlementAccountIsRefused`.
