# An instant payment settled 50 s after its deadline

Case `late-instant-payment-settles`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** `INST` was overlooked as `LclInstrm/Prtry`, and in the group header if the transaction had any `PmtTpInf`.

**Cause.** The reader took the first `PmtTpInf` as a whole, and only its code.

**Fix.** `INST` in either form at either level makes a payment instant. Its start is one more entry in the list of time limits, whose
earliest applies, so both places of `AccptncDtTm` count. Refusing `PmtTpInf` at both levels lost: files with it have always been valid.
The details still inherit the header's element only as a whole, since a retry across the upgrade must stay equal. `24:00:00`, which XML Schema allows, is now read too.

**Test.** `TestInstantPaymentHasADeadlineWhereverItIsMarked`.
