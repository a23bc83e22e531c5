# A corrected export hid a public payment

An independent test of the importer, by a model, found it: `corrected-export-hides-public-payment`.

**How it showed.** A public payment with a `UETR` and a `TxId` settled. A second machine imported it with a corrected `EndToEndId`, and then in its first form without
the `UETR`. That form was paid again.

**Cause.** The journal's record of the repeat passed for the details of the paid operation, and so showed that the third form was another customer's.

**Fix.** The journal records such a repeat only under its `TxId`, and a record there replaces the index's match only if the new payment may repeat it.

**A related bug.** The first machine paid the corrected form without the `UETR`. No journal now overrides the hash of the `TxId` of a paid or held payment for one without a `UETR`.

**A failed attempt.** Applying that to failed payments too gave another customer's payment a final `conflict`.

**Cost.** A payment without a `UETR` that reuses the `TxId` and amount of a paid public one needs a `UETR` on the first machine too.

**What remains.** The first machine takes the corrected form for another payment if it has a new `UETR`, or if the first has failed. Its journal and the blocks are the same for a series whose
`EndToEndId` changes, which must be paid. See `TestKnownIssueFirstMachineSubmitsCorrectedPublicPaymentWithANewUETROrAfterARejection`.

**Tests.** `TestCorrectedExportDoesNotHideAPublicPayment` and `TestFirstMachineDoesNotPayTheCorrectedExportOfAPublicPayment` in `internal/backoffice/importer`.
