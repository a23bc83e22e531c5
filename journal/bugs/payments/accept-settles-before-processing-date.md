# A pacs.002 settled a hold a day before its `BizPrcgDt`

Case `accept-settles-before-processing-date`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** Only payments and returns read that limit of the business header.

**Fix.** An answer reads it too, and is invalid until then.

**Test.** `TestAnswerDoesNotSettleBeforeItsProcessingDate`.
