# `transfer` reports a final conflict for a payment that an import has paid

Case `transfer-conflict-hides-imported-payment`, found by an independent test of the commands, by a model. `transfer
--id X` after a pacs.008 with the `TxId` X and equal values exited with 4, which invites a new ID.

The SDKs took the elements that an import adds for a difference. In both, a retry without elements now equals an
original with keys. The opposite order stays a conflict, since the payee never got those elements. The commands also say
`possible_duplicate` if accounts and amounts are equal and an import may have sent either side, because an import
derives its own memo and may send a hold. `prepared submit` of several operations had no such check at all.

I first gave `possible_duplicate` for any paid original with equal accounts and amount. Three tests showed that the
manual promises `conflict` for a changed memo between two transfers, where nothing is derived, so that stays.

Both SDKs now pass the vectors in `chain/testdata/same_payment.json`.

Cost: none on a first submission. Test: `TestCommandsReportNoFailureOrOtherOperationForAnImportedPayment` in
`test/e2e/cli`.
