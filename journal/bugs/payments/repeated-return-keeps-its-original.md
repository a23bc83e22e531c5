# A later payment still displaced the original of a repeated return

Cases `repeated-return-without-zone-pays-other-firm`, `repeated-return-pays-after-released-hold` and
`old-series-payment-blocks-early-return`, found by an independent test of the fix in
[repeated-return-pays-other-firm](repeated-return-pays-other-firm.md), by a model.

Steps: a return states a forwarder's `InstrId`, and settles. Another firm then pays with all stated references. The repeated file paid that
firm if its `CreDtTm` had no zone, or if the firm had first sent a hold that was released. Conversely, a series' payment of any age made the
return of a new one invalid if the `CreDtTm` was read before the new one.

Cause: the earlier fix inferred the first selection from the `CreDtTm` alone, which can be read before the original too. It ran before the
released holds were removed, and had no lower time bound.

Fix, in `importer/displaced.go`, after every other step of the selection:

- A return that the index has keeps its original. It is recognized by its ID, amount and content, and by its `MsgId` or a block time from the
  `CreDtTm` on. If it belongs to the selected payment, that stands. If it belongs to another one that fits, the file is invalid.
- An answer had the same bug without a zone, found by reading. A fitting hold that was answered from the `CreDtTm` on stays a candidate.
- Otherwise the payments that fitted at the `CreDtTm` stay candidates, but only those of the retention period before it.

Rejected: selecting the earlier payment instead of refusing. A return with a public memo, or an answer, does not prove which file sent it,
so a new instruction could be reported as settled. Also rejected: counting every payment up to the latest reading of the `CreDtTm`, which
would refuse more returns of a series.

Cost: one index lookup for each further payment that fits. If the `CreDtTm` is read before the payment, a series with one `TxId` and
`EndToEndId` still needs `OrgnlUETR` or `OrgnlClrSysRef` while another of its payments could be returned then, and its answers need the hold's
reference after another one was answered since.

An answer, or a return with a public memo, is recognized only by time. An answer from a clock that was two hours ahead accepted a later hold when it was repeated.
Such an answer is now refused until its `CreDtTm`, as a return is.

A payment that arrived within the second of the `CreDtTm` did not count as later, so a repeated answer accepted it, and a repeated public return paid its payer.
A model found that by reading, and tests reproduced both. Where another payment that fits has been answered or returned from the `CreDtTm` on, that second now counts as later.
The cost is that of a clock that is one second early.

Tests: those of `importer/displaced_test.go`.
