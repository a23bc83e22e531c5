# Go calls with a short context deadline time out on one slow endpoint

Case: `go-context-deadline-keeps-slow-endpoint`. **Found by** an independent test of the clients, by a model, on real processes.

**How it showed.** With 1 Mbit/s to the first of four endpoints, 1,000 transfers a second and a context deadline of 30 s, about 20,000 of 60,000 calls
got `PendingError`. Without the deadline all settled.

**Cause.** `checkBacklog` [leaves a slow link](go-client-stays-on-slow-endpoint.md) after three quarters of `Config.Timeout`. It knows no call's deadline.

**No fix was tried.** One would pass each deadline to the submission machine. That lowers the threshold, and a lower one has already slowed a client whose own link was the slow one.

**Since then.** The [endpoint pool](../../decisions/clients/endpoint-pool.md) has replaced this, and has the tests.
