# A repeated return or answer selected another firm's later payment

Cases `repeated-return-pays-other-firm` and `repeated-answer-by-uetr-accepts-later-hold`, found by an independent test of the importer, by a model.

Steps: return a payment by `OrgnlTxId`, or accept a hold by `OrgnlUETR`. Once it is older than the retention period, another firm uses the same
reference. Repeat the file with an index from a snapshot that lacks the first payment.

Cause: the candidates had to be complete for the retention period before the import, but a file names a payment as of its `CreDtTm`.

Fix, for both kinds of file:

- The index must reach back to one retention period before the `CreDtTm`.
- An answer by `OrgnlUETR` is exempt only if its hold and the start of the index precede the `CreDtTm`.
- For a payment that is later than the `CreDtTm`, `--accept-incomplete-history` does not apply, the payments without readable references of
  the longer period are candidates, and a payment that fitted at the `CreDtTm` stays one. The last two were found by reading the code, and
  need no snapshot: the later payment won by agreeing with a forwarded `InstrId`.

Rejected: refusing every payment that is later than the `CreDtTm`. Clocks differ, and a time without a zone is read up to 26 hours early, so
ordinary files with a complete index would be invalid. A return by `OrgnlUETR` that names the payer stays exempt: a repeat has the same ID.

Cost: with an index from a recent snapshot, more files need `OrgnlClrSysRef` or the hold reference, which the message gives.

Tests: `TestRepeatedReturnDoesNotSelectALaterPaymentAfterASnapshot`, `TestRepeatedAnswerByUETRDoesNotAcceptALaterHold`,
`TestOpaquePaymentBeforeTheHorizonIsACandidateOfAnOlderReturn`, `TestLaterPaymentWithTheStatedInstrIdDoesNotDisplaceAnEarlierOne`.
