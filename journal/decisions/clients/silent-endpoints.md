# Frozen validators, and endpoints beyond the profile

## Problem

Two failures left firms waiting while the chain committed.

- A paused validator resets no connection. The client noticed only the missing results, after 1.5 latencies, and then paid a
  handshake and a whole further latency. With 18 validators on the reference links and the busiest firm's validator paused, its
  transfers from the first 300 ms of the pause waited 2,219 ms at the median, against 551 ms for the other firms.
- With 39 consecutive validators stopped, some profiles had no live endpoint: p99 34.7 s.

The logic also read the clock and owned its goroutines, so its tests slept and the simulator had a different client. It is now
`internal/sdk/submission`, a state machine, and about 20 fault tests of it take a second.

## Noticing a freeze

| Option | Verdict |
|---|---|
| Send every batch to two validators | No detection needed, but it doubles signature checks and dissemination in a healthy network. Not built. |
| HTTP/2 or TCP keepalives | The kernel answers TCP's for a paused process, and neither shows readiness or height. Not built. |
| The client pings whenever it has heard nothing for a while | Twice the messages of the next option. Not built. |
| **The validator sends a heartbeat after 80 ms of silence, only while it owes a result** | Chosen. The client suspects it after 150 ms. |

A timeout that short is often wrong on a busy host. So a suspicion moves nothing by itself: it pings the standbys, and the
batches go to the best one that *answers*. A pause of the client or of the whole host then moves nothing, and a standby that
froze at the same moment is skipped at no cost. Time that the client spends verifying a response does not count as silence.

A cut-off validator keeps sending heartbeats. After 200 ms without a new height the client asks a standby for its commit.
The first design compared the heights that the two claimed, which lets a faulty standby pull traffic from an honest
validator. Only a verified height counts now.

With the same pause, that firm's median was 842 ms against 510 ms for the others, and its maximum (1.7 s) was theirs: the
chain's own delay, before validators had a failure detector. One run each, on a machine with other work.

**Cost.** 120 clients that each wait for a result get 1,500 heartbeats and send 240 pings a second. Over TLS in one process, both
ends together took 0.35 to 0.51 cores on a machine with a load of 60, most of it system calls and wake-ups.

## Publishing addresses

| Option | Verdict |
|---|---|
| A field of the validator set | Needs a governance change for each move, and changes the epoch's encoding. |
| A gossip message | Needs a wire type that 0.1.0 refuses, and does nothing for a client with no live endpoint. |
| Serve the API on the peer port | Needs no publication, but opens the API of a firm that bound it to loopback. |
| **A signed record in the peer certificate** | Chosen. Peers get it in a handshake that they make anyway. A TLS 1.3 server shows its certificate before it asks for the client's, so the genesis file alone leads a new process to every API. |

The first plan put the record in a second URI, which 0.1.0 refuses; it is an extension now. The default listen address is a
wildcard and a joining validator does not know its epoch at start, so a wildcard in the record means the peer address's host.

A partition makes every endpoint useless at once, and 120 clients would each connect to 120 validators. Sessions beyond the
first three therefore come from a token bucket, half of which is kept for endpoints that have not failed.

| Simulator, 120 validators, one seed, 8800641 | p50 | p99 | Maximum |
|---|---|---|---|
| Healthy | 379 ms | 534 ms | 581 ms |
| 39 consecutive validators stopped, 40 s | 434 | 596 | 727 |
| `patch-day`, 12 s of faults in 36 s | 395 | 586 | 679 |
| `freeze`, 10 s in 25 s | 415 | 850 | 1,183 |

In `freeze` the maximum is the longest commit gap (593 ms) plus a healthy latency, so the client adds nothing to it. On a devnet
of four, a `transfer` command took 0.06 s, and 0.42 s with its first endpoint paused.

## Mistakes, and what did not help

**Progress was measured from the verified height.** A validator that had timed out returned once it was above that height. A
new client has verified nothing, so in a stall it alternated between two validators and never entered its stall mode. The bar is
now the validator's own last height.

**Not resending in a stall.** Heartbeats show when the chain and not the endpoint is slow, so the first result timeout need not
resend. p99 in ms for seeds 1 to 4, 36 validators:

| Scenario | Resend | No resend |
|---|---|---|
| `freeze` | 680, 916, 1,014, 832 | 676, 790, 1,056, 813 |
| `site-outage` | 673, 823, 1,189, 680 | 710, 972, 1,460, 680 |
| `random-faults` | 857, 655, 1,246, 8,082 | 788, 952, 1,274, 9,952 |

No gain, so it was dropped. The last seed's delay came from relays that copied batches 80 times over, with either client.
