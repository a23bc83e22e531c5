# A corrected export hid a public payment

An independent test of the importer, by a model, found it: `corrected-export-hides-public-payment`.

**How it showed.** A public payment with a `UETR` and a `TxId` settled. A second machine imported it with a corrected `EndToEndId`, and then in its first form without
the `UETR`. That form was paid again.

**Cause.** The journal's record of the repeat passed for the details of the paid operation, and so showed that the third form was another customer's.

**Fix.** The journal records such a repeat only under its `TxId`, and a record there replaces the index's match only if the new payment may repeat it.

**A related bug.** The first machine paid the corrected form without the `UETR`. No journal now overrides the hash of the `TxId` of a paid or held payment for one without a `UETR`.

**A failed attempt.** Applying that to failed payments too gave another customer's payment a final `conflict`.

**Cost.** A payment without a `UETR` that reuses the `TxId` and amount of a paid public one needs a `UETR` on the first machine too.

**A second related bug.** From protocol 3, the first machine took the corrected form for another payment if it had a new `UETR`, or if the first had failed. Its journal and the blocks were the same
as for a series whose `EndToEndId` changes, which must be paid. So the second machine now changes the blocks: it sends a copy if its export has another creation time than the operation.
No journal overrides a copy. Before protocol 3, every first repeat already sends one.

That costs one copy for each such payment. The first machine then treats its `TxId` as the other machines do, so another customer's payment with that `TxId` and amount may need a new one.

**What remains.** A correction that keeps the creation time looks like the unchanged file, and sends no copy. A copy for every repeat would let an unchanged file on a second machine
stop the first machine's series. See `TestKnownIssueFirstMachineSubmitsPublicPaymentCorrectedWithoutANewCreationTime`.

**Tests.** `TestCorrectedExportDoesNotHideAPublicPayment`, `TestFirstMachineDoesNotPayTheCorrectedExportOfAPublicPayment` and
`TestFirstMachineDoesNotSubmitACorrectedExportWithANewUETROrAfterARejection` in `internal/backoffice/importer`.
