# Go cancels timed out if every endpoint was distant

`go-cancels-time-out-with-distant-endpoint` was suspected by a model after [the same bug in TypeScript](typescript-cancels-time-out-with-distant-endpoint.md), and
reproduced on four validator processes with both endpoints 280 ms away.

**Cause.** A cancel that says `settled` looks up its original, as does a conflict with details. The client had 16 slots for these lookups, which allow 57 per second.

**Fix.** 128 slots, as in TypeScript. A cancel whose lookup fails reads a whole block. Those reads keep the bound of 16, which is a signer's default `subscriptions`.

| 5,000 concurrent calls, one run each | Before | After |
|---|---|---|
| Cancels of settled transfers | 1,669 `PendingError`, mean 40 s | All `settled`, mean 6 s |
| Cancels of open holds | 1,697 `PendingError`, mean 41 s | All `settled`, mean 12 s |
| Retries of open holds, which take no such slot | All `settled`, mean 12 s | Not run |
| Cancels of settled transfers, without the delay | All `settled`, mean 1 s | Not run |

**Cost.** The lookups and state reads of one client can take 192 of a signer's 256 `concurrent_requests`. At 280 ms the slots allow about 450 lookups and 230 reads of
holds' states per second. Calls beyond what that allows within `Timeout` still end in `PendingError`.

**Tests.** `TestCancelsLookUpTheirOriginalsInOneRoundTrip` and `TestCancelsBoundTheirConcurrentBlockReads` in `client`.
