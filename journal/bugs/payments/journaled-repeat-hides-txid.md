# A repeat in the journal hid the `TxId` of a public payment

Found by seed 52222 of `TestModelWithPublicMemos`.

**How it showed.** Under protocol 2, one machine paid a transaction with a `UETR`, a `TxId` and a public memo. A second machine imported it as a CSV row with the `UETR` as its ID, and
then as a row with the `TxId`. That row was paid again.

**Cause.** The second journal had a CSV row under the `UETR`, which passed for proof that the payment had been that row, and so had no `TxId`. A row with that `UETR` and
another amount had the same effect under every protocol, although it was a conflict.

**Fix.** The journal does not record a CSV row whose `UETR` a like payment without details has consumed. A record explains a public payment only if it has its terms and memo and, for a row, its creation time.

**What remains.** Before protocol 3, a row that was prepared and discarded passes for a transaction that another machine then pays with its exact creation time. Both are one operation, so the
blocks and the journal are as if the row had been submitted. Distrusting every row would stop one machine's series of equal rows permanently. See
`TestKnownIssueDiscardedRowHidesTheTransactionIDOfAPublicPaymentOfProtocolV2`.

**A failed attempt.** Sending a transaction with both identifiers at `Identity.PublicAtMs` before protocol 3 makes it another operation than the row, and removed the double payment. But release 0.1.0
then reported a final `conflict` for the unchanged, paid file, as did `transfer` with the file's ID and creation time. A firm pays again after that result, so this was worse. A row with the `TxId` and
the `CreDtTm` also changed from `settled` to `possible_duplicate`.

**Tests.** `TestRowWithAConsumedUETRDoesNotHideItsTransactionID` and `TestDiscardedRowWithAnotherTimeDoesNotHideATransactionID` in `internal/backoffice/importer`. The model keeps the seed.
