# The receipt of a failed ID answered a lookup of its paid reference key

A lead of an independent test of the SDKs, by a model. Release 0.4.0 has it too.

**How it showed.** A machine without the firm's secret sent an ID without an alias, and it was rejected. A program then paid with the reference key of that text. A faulty
validator answered a lookup of the key with the first receipt, and the SDK reported `rejected`.

**Cause.** No receipt shows an alias, so both SDKs derive it from the receipt's ID. That does not prove that the sender had set it.

**Fix.** Such a receipt proves only that the reference has paid or is held. A failure gives `ErrPruned`, whose error names the ID to look up in Go.

**Tests.** `TestReceiptOfAFailedIDProvesNothingOfItsReferenceKey` and `id_alias.test.ts`.

**A second lead, refuted.** A faulty validator can replay the receipt of an ID that has expired and was used again. `checkEarlierUse` refuses it if the lookup states the later
creation time, and without a time if it is unpaid. What remains is the true receipt of an earlier payment with that ID, which has its own creation time
(`TestOldReceiptOfAReusedIDAnswersOnlyForItsOwnUse`).
