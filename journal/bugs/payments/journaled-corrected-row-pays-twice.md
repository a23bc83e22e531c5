# A journaled corrected row let a public payment be paid twice

Case `journaled-corrected-row-pays-twice`, found by an independent test of the importer, by a model.

Steps: under protocol 1 or 2, a second machine imports a CSV row with the `UETR` of a paid public transaction and another memo, then that transaction. It paid the `TxId` again without the `UETR`, from another account.

Cause: the row was [journaled](corrected-public-row-cannot-be-reissued.md). That record is not comparable with the transaction, so `spoolJournalRecords` left the `TxId` out of the journal.
The wrong guess was that a record with other accounts or another memo affects no other form.

Fix: that change is reverted. Not tried: a further exception, since each one in this function has had a side effect.

Cost: the corrected row again keeps its `conflict` under a new ID that is no UUID.

Test: `TestCorrectedPublicRowDoesNotKeepATransactionIDOutOfTheJournal`.
