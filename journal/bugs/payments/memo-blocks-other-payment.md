# A customer's remittance text blocks another customer's payment

Case `memo-blocks-other-payment`, found by an independent test of the importer, by a model. A text of the form
`wickerline copy with UETR X` made every payment with the `UETR` X a possible duplicate.

Earlier releases recorded identifiers in the memo of a copy, and the index parsed every memo as one. The form with a
`TxId` hash had the same fault for public memos. A copy now needs a public memo, a block before protocol 5, and an
operation that moved nothing. Hashed keys cannot be deleted, so the reads apply that test too, which repairs existing
indexes.

Cost: one prefix test for each use that is read. Test: `TestMemoInTheFormOfACopyBlocksNoOtherPayment` in
`internal/backoffice/importer`.
