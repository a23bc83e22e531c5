# The text that names a payment could be cancelled, or paid again as an ID

Cases `dated-txid-race-pays-twice`, `dated-txid-settles-after-cancel` and `end-to-end-id-cancelled-after-payment`, found by an independent test of the clients, by a model.
Release 0.4.0 has them too.

**How it showed.** Under `unique-per-date`, an ID and an overlapping `TxId` with its text both paid, and that `TxId` settled after `cancel` had said `cancelled`. Under a unique
`EndToEndId`, the reported ID of a settled payment could be cancelled and paid again.

**Cause.** The ledger had only the dated key or the key of the `EndToEndId`. Only the index related the first to an ID, and nothing related the second.

**Fix.** The payment also [consumes the key of that text](../../decisions/protocol-6/shared-keys.md), and the searches compare an `EndToEndId` that stands alone with IDs.

**Tests.** `TestIDAndTheReferenceThatNamesAPaymentPayOnce`, `TestDatesOfOneTransactionIDAllSettleBesideAnEarlierID`, `TestSharedKeyExcludesOnlyItsDerivedKey`, and the scenarios
`dated-from-the-start` and `dated-concurrent` of the table of pairs.
