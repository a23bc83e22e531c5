# Old payments, old receipts and rounded amounts in imports

An independent test of the firms' tools, by a model, found these cases on real processes.

## `replayed-position-rejects-new-payment`

**How it showed.** One validator repeated the position and receipt of a forgotten use of a `TxId`. The import reported a new payment with that
`TxId` as a final `conflict`, and consumed its ID.

**Cause.** Where two validators differ, `FindConsumedIDs` let any valid receipt decide. A receipt proves a use, not that the ledger remembers it.

**Fix.** A disputed position counts only if its use cannot have been forgotten: it is recent, a permanent cancel, or a hold that is open or has
ended recently. An old receipt does not discredit its validator, since a faulty one could otherwise deny a renewed ID to void an honest one's
other positions. The importer's reads of a consumer's receipt or a hold's state had the same gap. They now require the block that is known to
have consumed the ID, and otherwise ask again with a creation time, which makes the client try another validator.

**Wrong guess.** Comparing positions instead of block heights refused the receipt of a cancel that names another member's group.

**Cost.** An ID that only a repeat has kept beyond the retention counts as unused if one of two validators denies it. The index then refuses the payment.

**Tests.** `TestOneValidatorCannotReviveAForgottenIDOrHideAnOldHold`, `TestReceiptOfAnEarlierUseIsNotTakenForTheKnownOne`.

## `long-hold-in-mixed-file-unreported`

**How it showed.** A file with a transfer and a hold, repeated after the retention for the hold's end, was invalid because of the transfer.

**Cause.** A payment counted as new unless the ledger still had its ID, although the index had it with its proof.

**Fix.** A payment that is too old to execute takes its position from the index, if that has the same payment under its ID. The operation at that
position is then compared as any other. This also covers returns, and IDs that were used again since.

**Cost.** The index has no result of a failed payment, so that is `pending` once its block is pruned. The other rows get their results.

**Tests.** `TestLongHoldIsReportedBesidePaymentsThatTheLedgerHasForgotten`. `TestImportAMonthLaterPaysNothing` expected an invalid file, and now
expects the first results; it still checks that nothing moves.

## `recurring-rent-invalidates-file`

**How it showed.** After one rent without a `UETR`, each later one with that `TxId`, `EndToEndId` and amount was refused, also with a `UETR` and another text.

**Cause.** The comparison used the distance in time only if both payments had a `UETR`.

**Fix.** A payment with a `UETR` is another one than an earlier payment without, if its memo or an account differs, its settlement date is not the same,
and it is created at least 6 days later.

**Rejected.** Dropping the 6 days would pay a corrected export twice. They apply whatever the ID retention is, so the case's script, which stands 14 s
for a month, needs shifted clocks. A series without any `UETR` still needs a new `TxId` or `EndToEndId`: nothing tells it from a correction.

**Test.** `TestSeriesContinuesWithAUETRAfterAPaymentWithoutOne`.

## `rounded-amount-blocks-answers`

**How it showed.** An answer that repeated the amount of `holds.xml` for a hold with 6 decimal places made its file invalid.

**Cause.** The report rounds to the 5 places of ISO 20022, and the import compared exactly.

**Fix.** A stated original amount with at most 5 places fits a payment that differs by less than 0.00001, in either direction, as camt.053 rounds. The
amount that moves is exact. Two payments that both fit are ambiguous.

**Test.** `TestAnswerMayStateTheRoundedAmountOfItsHold`.
