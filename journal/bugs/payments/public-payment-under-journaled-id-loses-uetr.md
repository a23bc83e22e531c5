# A public payment was sent without its UETR

Case `public-payment-under-journaled-id-loses-uetr`, found by an independent test of the firms' tools, by a model.

Steps: under protocol 1, an import of a transaction with only a `TxId` times out. It returns with a `UETR`, and settles. A second machine then paid that `UETR` with another `TxId`.

Cause: the second form was sent under the first one's ID, which might still have been in flight. Only details carry the `UETR` then, and a public memo has none.

Fix: with public memos, a payment keeps its `UETR` as its ID, and the import first cancels the earlier form's ID, as it does for a CSV row.

Cost: one cancel in that case. Test: `TestPublicPaymentKeepsItsUETRAfterAnUnsentForm`.
