# TypeScript cancels timed out if every endpoint was distant

`typescript-cancels-time-out-with-distant-endpoint` was found by an independent test of [an earlier fix](new-holds-time-out-with-distant-witness.md), by a model.
With endpoints 280 ms away, about 1,800 of 5,000 concurrent cancels of settled transfers ended in `PendingError`.

**Cause.** Each such cancel looks up its original, as does a conflict with details. That fix had changed the bound of 16 lookups from each call to the whole
client, which allows 57 per second at that round trip.

**Fix.** The client has 128 slots for these lookups, half of a signer's default `concurrent_requests`. In one run all 5,000 said `settled`, with a mean of 7.6 s;
it was 8 s before the regression. A bound for each call was rejected: it leaves the client's requests unbounded, and validators refuse those beyond 256.

**Cost.** The lookups, state reads and batches of one client can take 225 of those 256 requests. The slots allow about 450 lookups per second at 280 ms.

**Tests.** "128 calls with the outcome settled look up their originals in one round trip", and the same for `conflict`, in `clients/typescript/test/retries.test.ts`.
