# A repeat with another TxId switched off the duplicate check

Case `journal-with-other-txid-pays-public-twice`, found by an independent test of the firms' tools, by a model.

Steps: one machine pays a public transaction with a `UETR` and a `TxId`. Another imports it with a new `TxId`, and then the first form without its `UETR`, which it paid.

Cause: the journal marked the `UETR` as one whose `TxId` it knows, although that was not the `TxId` that had been sent. The mark overrode even the precondition's hash.

Fix: only an import that finds the `UETR` unused writes the mark, and the mark explains only a match by the memo.

Before protocol 3, a machine whose form was never sent still trusts its mark if another machine then pays another form. Those machines need one journal, as the docs say.

Tests: `TestJournalOfARepeatDoesNotExplainAPublicPayment`, `TestJournalOfAnUnsentFormDoesNotOverrideAPrecondition`.
