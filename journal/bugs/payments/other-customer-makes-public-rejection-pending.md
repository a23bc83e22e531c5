# Another customer's payment made a public rejection pending

Case: `other-customer-makes-public-rejection-pending`, found by an independent test of the importer, by a model.

**How it showed.** With public memos, a hold with a `UETR` and a `TxId` was rejected. Another customer's payment of that amount then settled under that `TxId`. A repeat of
the first file said `possible_duplicate`.

**Cause.** The second payment has no details, so its relation to the first is unclear, and an unclear payment outranked any failure.

**Fix.** An unclear payment without details does not outrank the failure of an operation in an earlier block that is the same payment. Its import has compared the two, or else
failed its precondition. It still outranks a cancel, which has no content. Only the reported result changes, never what is paid.

**Rejected.** Letting the journal decide would help one machine only.

**Test.** `TestPublicRejectionIsFinalAfterAnotherCustomerUsesItsTransactionID` in `internal/backoffice/importer`.
