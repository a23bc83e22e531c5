# Many refused operations delay a Go client's valid ones (open)

Case: `refused-operations-stall-go-client`. Found by an independent test of the SDKs' fixes, by a model.

**How it showed.** After 50,000 transfers that were 8 days old, the same client's valid transfers took 55 s. 5,000 caused no delay.

**Cause, in part.** Each batch's first two refusals mark an endpoint as down, and only a receipt resets the backoff. Valid operations wait behind the rest.

**Failed attempt.** The client sent a malformed batch straight to the next healthy endpoint, and marked the first as down only if a receipt contradicted it.
That passed on the model of the network. On real processes the valid transfers still took 55 s, so there is a second cause, which was not traced. The change was removed.

**Test.** `TestKnownIssueManyMalformedOperationsDelayValidOnes` shows the first cause.
