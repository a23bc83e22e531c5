# After unique-per-date, a chosen ID and an imported TxId with its text both paid

An independent test of the commands, by a model, found it in release 0.4.0 (`dated-txid-pays-twice`). In either order both paid. `cancel`
said `cancelled` for a paid `TxId`, and a cancelled one paid.

**Cause.** The import replaces such a `TxId` by a dated key. Both searches found the other use, and dropped it.

**Fix.** The commands refuse an ID that any import has had as a `TxId`; a limit to current dates would let a later `cancel` deny the
payment. For an import, a use without a date counts for every date that had begun in some zone by its block. So a chosen ID can make the
next day's equal `TxId` a `possible_duplicate`. Protocol 6 [also stops an SDK](naming-reference-pays-as-an-id.md).

**Test.** `TestChosenIDCountsAsATransactionIDOfTheDatesThatHaveBegun`, `TestDatedOrGeneratedTransactionIDIsNeitherPaidAgainNorCancelled`.
