# Some results change with a repeat, or never end

Independent tests and a design review, by models, saw these without a script.

An all-or-nothing file with one cancelled identifier exited with 3 on every repeat, and advised another. It is now
invalid, and the problem names the line and the remedy. Cancelling its other payments would be final too, but would
consume identifiers that the firm may be unable to change (`TestAtomicFileSettlesWholeOrNotAtAll`).

The reason of a rejected group changed from `AM04` to `NARR` once its block was pruned, and searches always had `NARR`.
All now take the group from the index (`TestRejectedGroupKeepsItsReasonAfterItsBlockIsPruned`).

Searches ignored `--accept-incomplete-history-until`, so they said `pending` where the import said `failed`. They now
take it, and so does `find` (`TestIndexFromASnapshotRepeatsFinalResultsAndInventsNone`).

The gateway counted the release of a hold as done if its reject had failed, or if the index lacked the hold. It now asks
the validators for such a hold, and tries again until the hold has ended (`TestReleaseOfHoldsEndsOnlyWhenTheyHave`).

The failures that a migrated index restores had no receipts. Their proofs are now stored, unless release 0.4.0 has
restored them already (`TestUsesThatAnEarlierReleaseDidNotIndexAreRestoredOnceUnlessPruned`).

The extended model found one more. With `TxId`s that may repeat, a CSV row whose `id` was an equal payment's `TxId` was
reported as settled, though the ledger had no record of that ID, and a program then paid it. It is now a
`possible_duplicate` (`TestRowWithARepeatableTransactionIDAsItsIDIsNotReportedAsThatPayment`).

Cost: the results of a rejected group wait for the index to reach its block.
