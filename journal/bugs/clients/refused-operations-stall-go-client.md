# Many refused operations delay a Go client's valid ones

Case: `refused-operations-stall-go-client`. Found by an independent test of the SDKs' fixes, by a model.

**How it showed.** After 50,000 transfers that were 8 days old, the same client's valid transfers took 55 s. 5,000 caused no delay.

**Cause, in part.** Each batch's first two refusals mark an endpoint as down, and only a receipt resets the backoff. Valid operations wait behind the rest.

**Failed attempt.** The client sent a malformed batch straight to the next healthy endpoint, and marked the first as down only if a receipt contradicted it.
That passed on the model of the network. On real processes the valid transfers still took 55 s, so there is a second cause. The change was removed.

**Second cause.** After three refusals the client splits a batch into single operations. It signs each, queues it ahead of all later operations, and sends it to three validators.
A trace of the case counted about 1,300 refusals of whole batches and 142,000 of single operations, none for overload. Their rate fell from over 5,000 to 1,500 a second.
The split is needless here, since every operation is too old, but only the refusal's text says so. A fix needs that in the API, or another order of sending.

**Second attempt.** Resetting the endpoints' backoff when three agree on a refusal lowered the valid transfers' median from 55 s to 16 s, in one run on a busy machine.
5,600 old transfers still ended as pending. It was not kept, since it changes failover and leaves the delay.

**Since then.** The [endpoint pool](../../decisions/clients/endpoint-pool.md) has replaced this, and has the tests.
