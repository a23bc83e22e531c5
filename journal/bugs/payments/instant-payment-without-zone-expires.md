# A timely instant payment was rejected as 14 hours late

Case `instant-payment-without-zone-expires`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** With a `CreDtTm` without a zone and no `AccptncDtTm`, every instant payment got a final `AB03`.

**Cause.** The deadline counted from the creation time, which is read at UTC+14 so that all machines agree.

**Fix.** The deadline reads `CreDtTm` like every other time limit: in `--time-zone`, or not at all (422). The creation time is unchanged, so retries stay equal.

**Test.** `TestInstantPaymentHasADeadlineWhereverItIsMarked`.
