# An index of an earlier release let a public payment be paid again

Case `upgraded-index-lacks-second-ids`, found by an independent test of the firms' tools, by a model.

Steps: under protocol 3, commit 84036ec pays a transaction with a `UETR`, a `TxId` and a public memo, and indexes it on a second machine until the block is pruned.
This release then paid it there without the `UETR`, with a later date and another text.

Cause: only the block has the hash of the `TxId`, so reading the retained blocks again cannot restore it. Only payments created before the end of the pruned blocks were doubted.

Fix: the index records such pruned payments by their terms. A new payment without a `UETR` that has those terms makes its file invalid, unless the journal has the other's `TxId`.
A window of 6 days, as before protocol 3, would do nothing, since pruned blocks are older.

Cost: one scan of the entries for each range of pruned blocks, at the first import. A firm with both kinds of payment needs a new index or `--accept-incomplete-history-until`.
Test: `TestPrunedPublicPaymentOfAReleasedIndexIsNotPaidAgain`.

`pruned-public-payment-without-memo-paid-twice`, found by an independent test of these fixes, by a model: the scan skipped payments without a memo. The same test covers those now.
