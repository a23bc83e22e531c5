# Reads that one validator decided

`slow-witness-stale-balance`, `status-trusts-first-validator`, `observers-count-as-witnesses` and `stream-stays-on-slow-validator` were found by
independent tests of the clients, by a model. A balance lacked the firm's own settled transfer, a committed hold could not be found, and `watch` fell
behind without limit, each while honest and current validators were in reach.

| Cause | Fix, in both SDKs where they have the call |
|---|---|
| A second height was awaited for 1 s only. | A validator that has accepted a connection gets 5 s, and several get 10 s; in TypeScript, `attemptTimeoutMs`. If several have answered with overload, or are still outstanding at the deadline, the first answer does not count. |
| Any two endpoints were two witnesses. | Observers count as none, and two addresses of one server as one. TLS shows both by the key; a plaintext server is asked for its name once. |
| The Go SDK believed the first "pending". | It asks two validators, returns any receipt and demotes the denier. One denial against another's `PRUNED` is `ErrPruned`. |
| A stream judged each block alone, by an unverified time. | It sums its waits against the certified time that the blocks cover, and leaves an endpoint that has cost it 3 s. |

Discarding the answer of a second address was the first design. In plaintext a faulty server could then silence an honest one by claiming its name, so
such an answer is kept and only not counted.

Cost: if the only other endpoint is frozen, a Go read waits 5 s once a minute, and each command once. "Pending" takes one more round trip.

Tests: `client/confirmation_test.go` and `clients/typescript/test/proxy.test.ts`.
