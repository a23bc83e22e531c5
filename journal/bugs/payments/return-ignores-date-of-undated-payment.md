# A return that stated a date of 2020 paid back today's payment

Found by an independent test, by a model, in release 0.4.0.

**Cause.** `OrgnlIntrBkSttlmDt` was compared only with a date that the payment stated.

**Fix.** A payment without one has the date of its block, in any time zone. A hold has each date up to its expiry. Adjacent dates therefore still match.

**Test.** `TestStatedDateIsComparedWithTheBlockOfAnUndatedPayment`.
