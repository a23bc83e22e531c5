# A public import left the added TxId of a private payment unrecorded

An independent test of the importer, by a model, found it: `public-repeat-of-private-payment-pays-twice`.

**How it showed.** Under protocol 2, a payment with only a `UETR` settled with private details. Its export with an added `TxId` said `settled` with
`--public-memo`. Another machine then imported it with only that `TxId`, and paid it again. After a rejection, that machine got `conflict` in place of the rejection.

**Cause.** Before preconditions, a public import sent no copy for an added `TxId`, since the index finds a public payment by its memo or its terms. It finds
a private one by neither.

**Fix.** If the result comes from the same payment with private details, the copy has the file's details, encrypted for the payer alone.

**Rejected.** A public copy: it has no `TxId`, and its memo may be empty or change. Reporting `pending`: the third form would still be paid.

**Cost.** One copy for each such form, and one read of the members for the import. A machine that lacks the firm's present encryption key gets no result for it.

**Test.** In `internal/backoffice/importer`: `TestPublicImportRecordsTheAddedTransactionIDOfAPrivatePayment`.
