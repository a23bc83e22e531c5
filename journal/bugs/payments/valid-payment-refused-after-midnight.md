# After midnight, valid payments got 422 for up to 2 s

Case `valid-payment-refused-after-midnight`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** A settlement date, `FrTm` or `BizPrcgDt` was compared with the block time of the cached view.

**Fix.** If the local clock has reached that time, or will within 2 s, the request waits for a block that has it. It gets 503 if none comes within its `wait`.

**Test.** `TestPaymentWhoseStartTimeFollowsTheViewWaitsForABlock`.
