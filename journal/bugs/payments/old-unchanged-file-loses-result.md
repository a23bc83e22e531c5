# An unchanged file lost its result after the retention period

Cases `old-unchanged-file-loses-result` and `old-public-file-loses-result`, found by two independent tests of the importer, each by a model.

Steps: import a payment, and then the same one with its `UETR` added or removed. After the retention period, the repeated file was invalid. A payment with a final
`AM05` became `pending`, although an archive had its blocks.

Cause: only the payment's own ID took its position from the index, so an outcome under its other ID counted as forgotten. For a conflict, that position was the
conflict's, and the importer then asked the ledger which operation had consumed an ID that it had forgotten.

Fix, in `importer/forgotten.go`: every ID of the payment takes its position from the index, if a block has the form by each of its identifiers. Without that
condition, a changed file would send a copy that consumes a forgotten ID again. A conflict's result names the consuming operation, which is read from its block.

Neighbours, all fixed:

- A rejection became a `conflict` once another payment had used the `TxId` again.
- With `--public-memo`, even a plain paid file was invalid. An entry has the block's time, and only the creation time identifies such a payment. It now comes from the index's proof.
  The first fix required the content's offset in that time, which a payment near the end of the retention lacks; the case's script showed that.
- With `--public-memo`, a form without the `UETR` found the paid form only in the journal, which has no position.

Wrong guess: taking unclear failures under other IDs from the index would be enough for public memos. The search does not return a record that the journal explains.

Cost: an old payment with an unclear earlier record reads that record's proof from the index. Not measured.

Tests: `TestUnchangedFileKeepsItsResultAfterTheRetention`, `TestPublicPaymentWithoutAnOffsetKeepsItsResult`.

`old-corrected-file-loses-conflict`, found by an independent test of these fixes, by a model: if the conflict's cause was a similar hold, that counted as forgotten. The index now supplies it and its state.
Test: `TestConflictWithAReleasedHoldStaysAfterTheRetention`.
