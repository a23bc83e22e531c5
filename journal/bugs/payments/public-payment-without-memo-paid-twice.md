# A public payment without a memo was paid again without its UETR

Case `public-payment-without-memo-paid-twice`, found by an independent test of the firms' tools, by a model.

Steps: before protocol 3, pay a transaction with a `UETR`, a `TxId` and neither an `EndToEndId` nor a remittance text. A second machine paid it without the `UETR`.

Cause: the index took a transfer without a memo for one that no file had sent.

Fix: it records every such transfer whose ID is a version 4 UUID that the SDKs did not generate. It is a possible duplicate of a transaction that has no memo either, or is sent with a public one.
Comparing every transaction was rejected: release 0.2.0 generated plain UUIDs, so a firm with private details would get `PDNG` wherever the amount of a transfer recurs.

Cost: with public memos before protocol 3, that false `PDNG` is possible for 6 days after a plain transfer of 0.2.0. A `UETR` ends it. Test: `TestPublicPaymentWithoutAMemoIsNotPaidAgain`.
