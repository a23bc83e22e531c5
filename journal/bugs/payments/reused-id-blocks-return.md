# One return prevented that of every later payment with its ID and amount

Case `reused-id-blocks-return`, found by an independent test of the firms' tools, by a model.

Steps: return a payment without an `RtrId`. After the retention, receive another with the same `TxId` and amount. Its return was invalid, with any `RtrId`.

Cause: a return named its original by the payer and the ID alone.

Fix: two returns differ if their originals have two creation times, or if one executed before the other's original was created. The derived ID stays, since earlier releases use it.
While the ledger remembers the first return, a second one without an `RtrId` is a `conflict`, and settles with one.

Test: `TestReturnOfAReusedIDIsAnotherPayment`.
