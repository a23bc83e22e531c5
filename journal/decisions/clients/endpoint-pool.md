# One pool of endpoints, ranked by progress

## Problem

The Go SDK had three models of an endpoint. Submissions had the deterministic selector. Reads had a demotion time of their own, and a function that undid the
selector's verdict on observers. Streams had only timeouts per block. All three used fixed times and one connection per address, which left six open bugs:

| Bug | Cause |
|---|---|
| Behind a TCP load balancer, a client stayed on an unready or frozen validator | A new stream or call reused the HTTP/2 connection |
| `watch` waited 3.5 s for a frozen validator, and then asked on the same connection | An idle chain is silent for 2 s, so no block timeout can be short |
| [A large read timed out on a slow link](../../bugs/clients/hedged-reads-time-out-on-slow-link.md) | Hedges ignored arriving bytes |
| [A low credit](../../bugs/clients/go-client-stays-on-slow-endpoint.md), or [a short context deadline](../../bugs/clients/go-context-deadline-keeps-slow-endpoint.md), kept a slow endpoint | Leaving cost a second upload, so the threshold had to be late |
| [Malformed operations delayed valid ones](../../bugs/clients/refused-operations-stall-go-client.md) | Each refusal marked an endpoint as down, and the single operations went first |

The pool in `internal/sdk/submission` now holds all health, by address. The SDK's `endpoint` is only a connection.

## A load balancer

| Option | Verdict |
|---|---|
| Close the connection at "not ready" or silence | For submissions, no. A slow link looks silent too, and the new handshake takes longer than the answer would have. An observer is never ready for batches, and would be redialled forever |
| Always keep two connections to each address | Doubles every client's connections, and both can reach one validator |
| **A spare connection, only while the first endpoint fails and no other works** | Chosen. It is an ordinary standby, so the old rule holds: batches move only to a session that has responded since. Only the spare is replaced, with backoff up to 4 s |

Reads use a spare in the same way, and it replaces the first connection if it answers while that has stayed silent. "Not ready" replaces a read's connection at once, since the validator has
spoken. A wrong guess: that one spare serves a round. A new client's first read needs two validators, and waited 5 s for the frozen one until each witness got its own connection.

Each stream has its own connection, with an HTTP/2 ping after 200 ms of silence, and leaves after 700 ms without a byte. Heartbeats in `StreamBlocks` were the other
option; pings need no change of the API, and work with validators of 0.3.0. The timeout doubles with each failed round, and is at least twice the recent longest silence.

With haproxy in round-robin mode before four validators, each paused in turn for 3 s, the Go SDK's longest waits were 460 ms for a submission and 1.04 s for a barrier read (16 pauses),
and 730 ms for a stream (8 pauses). The TypeScript SDK was tested only with the tests' proxy. [Later runs](failover-within-a-second.md) found faults in both, and changed these timeouts.

## Hedged reads

The earliest download is never cancelled, so a faulty validator cannot displace an honest one. A later one continues only while it is twice as fast. Further hedges then come at doubling
intervals, and in the last third of the read's time progress counts for nothing. In a model with equal shares of the link, for a block of 2 MB and a timeout of 30 s:

| Case | Before (computed) | Now |
|---|---|---|
| 1 Mbit/s shared by four endpoints; 16 s alone | 64 s | Under 18 s; 21 s if only the first half of the time trusted progress |
| One endpoint sends slowly | 0.2 s | 0.2 s |
| Two send equally slowly | 0.4 s | Under 3 s |
| Five do | 1.4 s | Under 22 s |

So a coalition of a client's five nearest validators gains a delay, once, since they are then demoted for 10 s.

## A backlog

A session carries one credit per latency, and a ping behind its batches shows the link's part of that latency. So the pool can estimate each standby's rate without trying it. It moves if every
healthy standby promises twice the rate for 2 s; one faulty standby cannot attract a backlog. The outstanding batches stay, and payments wait for them, so a wrong move uploads nothing twice
and keeps the order. That allows a threshold of an eighth of the call's deadline, in place of three quarters of `Timeout`.

A failure on the way: a whole credit, sent at once to a standby behind an equally slow link, made it look frozen, and the client went through all endpoints with second uploads. The first batch
now gets the upload time that the last link showed.

## Malformed operations

A permanent refusal sends the batch straight to another healthy endpoint. The refusing one is marked as down only if a receipt contradicts it. The single operations of a split batch have
a window of 64 of their own. Beside 3,000 malformed operations, valid ones keep the healthy latency in the model; before, none had a receipt after 2 s.

## A failure kept its first kind

The test with a real proxy once timed out on a busy machine. The first validator had paused, and then said "not ready". Its failure kept the kind of the pause, for which no spare opens. Each reply to a ping now updates the kind.

## One busy client

A private transfer costs the submitting goroutine about 7 µs: 2.5 to check and encrypt, 1 to queue, and at most 3.3 to sign (a profile on a busy machine, with small batches). One goroutine therefore
carries 62,500/s with half a core, and callers that need more use several. Signing outside the mutex was not built. The results of one block were the serial part: 4,000 to 12,000 receipts, each with its callback, are
now verified and delivered by up to eight goroutines. That change was not timed by itself.
