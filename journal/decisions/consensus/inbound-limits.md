# Sharing the consensus thread and the descriptors

## Problem

All peers fed one queue of 1,024 inputs. A member that sent probes as fast as its connection allowed kept that queue
full, so every vote waited behind a thousand of its frames. Separately, the limits on unauthenticated connections (1,024
on the peer port, 4,096 on the API, none on the admin port) ignored the descriptor limit. Under a limit of 1,024, 3,000
idle connections made the next block segment fail to open, and the validator exited.

## The queue

| Option | Why not, or why |
|---|---|
| A limit on frames or bytes per peer | Cost per byte differs by orders of magnitude between a snapshot chunk and a frame of probes, and each new message type would need a price |
| Round robin by frame | A peer with 1,024 messages in a frame gets a thousand times an honest peer's share |
| Priority by a token bucket alone | With five or more flooders each stays under its rate, so all look honest and a vote waits a whole round |
| **Start-time fair queueing on measured time, plus a cap of a quarter of the thread** | Needs no knowledge of messages. Fairness alone would still let one peer use all idle CPU, hence the cap. |

The first version gave a newly active source the current virtual time. Flooders whose frames cost the same then tied with
it, and the test with 39 flooders failed. A source that was idle now starts 1 ms earlier, and waits for one input.

The cap blocks the peer's reader, so it needs no timer on the consensus thread and drops nothing. Time is wall time,
because the thread's CPU clock needs a locked thread and a system call per frame. So one input is charged at most
250 ms, or a pause of the process would mute whoever was being served.

A push and its service take 268 ns and no allocation (`BenchmarkPushAndServe`). The old path allocated a closure per frame.

Four validators on loopback, one of them replaced by a flood of frames of 1,024 probes to a validator whose votes every
block needs; transfers submitted one after another for 8 s, one run each, on a busy machine:

| | Transfers | p50 | Slowest | Target's CPU, cores |
|---|---|---|---|---|
| b0af144 | 1 | 20.0 s | 20.0 s | 1.13 |
| Fair queue | 432 | 17 ms | 57 ms | 0.69, with the blocks |

One frame is still atomic: a peer can delay others by the cost of its largest frame, a quarter of the time.

## Connections

Refusing at a limit lets whoever came first keep everyone out, so every pool evicts instead: the oldest connection of the
largest group. The choice of group decided the rest.

- By address alone fails when members and attackers share one, as behind a load balancer. Connections that have sent
  nothing are therefore a group of their own.
- Evicting silent connections first fails the other way: against attackers that send one byte, a member's new
  connection is the only silent one.
- With more addresses than slots every group has size one, so addresses from which a member has authenticated count a
  sixteenth. Absolute priority for them was rejected, because a faulty member's address could then keep new members out.
- The old accept loop was limited to 1,000 a second, which let a flood fill the kernel's backlog. Accepting is now
  unlimited, and only TLS work is paced. A plain rate limiter does not return the tokens of a cancelled wait once later
  ones are queued, so evicted connections would have built up unbounded debt; they queue on a channel in front of it.

Not solved: a flood of well-formed handshakes from the member's own address, faster than the pool turns over in one round trip.
That was [fixed later](../../bugs/consensus/handshakes-from-own-address.md).
