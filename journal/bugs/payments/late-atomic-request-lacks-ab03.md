# Late payments of an atomic request got `NARR` or 422, not `AB03`

Case `late-atomic-request-lacks-ab03`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** Every rejection of a group became `group_rejected`. A group was dated at its latest leg, which could follow its earliest deadline.

**Fix.** The earliest deadline is that of each payment, which is dated before it as a single late payment is. An expired group gives every leg `expired`.

**Test.** `TestEachPaymentOfALateRequestFailsAsLate`.
