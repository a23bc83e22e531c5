# What a member above its volume is told, and when

## Problem

A validator admits a batch only if the member's volume will pay for it within half a second, so the queue of a member
above its volume is in its client. That queue was served in order and grew to the timeout. The volume then paid for
operations whose callers had left, and for accepts of expired holds. The [long run](../storage/soak.md) showed it first:
206 transfers a second executed, and 0 to 12 had a receipt.

The goal: at 2 to 20 times its volume, a member gets receipts for at least 80% of what it can afford, and the rest is
refused at once. A burst that can wait, a file, and the backlog of a stall must still complete.

## Options

| Option | Result |
|---|---|
| Fail each operation that a validator refuses | Not built. It fails a burst that needs a second of refill. In a stall it fails a member within its volume, since no bucket refills. |
| Serve the newest first | Not built. The receipts return, but every refusal comes at the timeout, and the order is lost. |
| The validator states the level and the rate | Not built. A firm's gateways and imports share the bucket, so each would overestimate its share. It also needs upgraded validators. |
| **The client measures its own rate** | Chosen. It changes neither the API nor the protocol, and counts only what the client really gets. |

## The rule

The limit begins when three validators, or all that answer, refuse a batch with "is at its quota volume". It lasts while
such refusals come at new heights, so a stall ends it. Each call has a latest send time: its deadline or its expiry, less
the latency and an idle block. A hold leaves half of its lifetime to the answer. A new call whose estimated wait passes
that time is refused, and nothing is sent. A queued one is dropped as pending, since a faulty validator can forward a batch that
it has refused. Accepts and rejects pass payments, whose later deadlines would otherwise fill the queue.

A file has no deadline, so `importer.VolumeQueue` submits refused operations again, in order. Extending their timeout
instead was rejected: the margin before a payment's deadline rests on it.

## What each step gained

`TestMemberAboveItsVolumeGetsWhatItCanAffordAndPromptRefusals` runs 36 cases in simulated time: four kinds of call, three
volumes from 4 to 100 KiB/s, and 2, 5 and 20 times the volume. These are the worst cases.

| Variant | Receipts, of what the volume pays for | Refusals at once |
|---|---|---|
| Before | 0 | 0 |
| Refuse and drop by the measured rate, with a margin of an eighth | 0.75 | 0.43 |
| No margin until the first refusal, then a factor of two; count only the batches before the refused one | 0.72 | 0.47 |
| Batches of a second's volume; the limit outlasts an empty queue in an overload | 0.72 | 0.96 |
| Batches gather for 500 ms | 0.93 | 0.91 |

Wrong guesses:

- That a small margin suffices. The queue then stands at the deadline, and every error of the rate is a late drop.
- That a false refusal is harmless, because the rate is measured. One faulty endpoint made the client measure its own
  idle rate, and refuse the next burst. Hence the three validators.
- That the loss at 4 KiB/s came from large batches. It came from batches of one operation, which cost twice as much.

## Real processes

Single runs on four shared cores, with 16,384 B/s and a spent burst. That pays for about 108 plain transfers a second.
The figures are successful operations a second in the last 30 s. The Go runs lasted 150 s with the default timeout, and
those of TypeScript 90 s with a timeout of 20 s and release 0.4.0 as the old client.

| Load | Before | After |
|---|---|---|
| Go, 170 transfers a second | 110, with a latency of 53 s that still grew | 107 |
| Go, 1,700 transfers | 29 | 108 |
| Go, 80 holds with 600 bytes of details; the payer can afford about 19 | 0 | 19 |
| The same; the payee can afford about 17 accepts | 0 | 17 |
| TypeScript, 220 and 1,100 transfers | 90 and 0 | 106 and 105 |
| TypeScript, 300 holds of a limited payer | 60 | 106 |
| TypeScript, 200 accepts of a limited payee, which can afford 65 | 26 | 65 |
| `import` of 3,500 rows | 1,503 settled, then status 3 | All settled |

With blocks 2 s apart, the Go figures were 104 to 108. Two clients of one firm got 108 together, in shares that varied from
even to four to one. After a stall of 35 s, all 4,799 transfers of a firm at 60 a second settled.

## Costs and what remains

- The rate needs 2 to 3 s of refusals. What arrives until then is dropped later, as pending.
- Once a call has been refused, a further one that would need over half of its time is refused too, until the overload ends.
- A gateway's payment that waits for the volume no longer outlives its request. The hub repeats it, as for any `unknown`.
- An instant payment that is repeated after its deadline needs a block for its final rejection, and so costs volume.
- Only the volume is measured. A member above its `load` quota still queues until `MaxPending` or the timeout.
- Programs of release 0.4.0 behave as before.
