# `safe-to-stop` rehearses the stop

## Problem

The command predicted from round trips and recent votes whether the others could go on. Twelve fixes each added a signal, and two
wrong answers remained: a [rate-limited link](../../bugs/operations/safe-to-stop-ignores-rate-limited-link.md), and a [peer between its
crashes](../../bugs/operations/safe-to-stop-counts-crashing-peer.md).

## Decision

After the stake check and the reservation, the validator announces a stop as it does on SIGTERM, and is then muted. It holds its votes,
relays nothing and answers no fetch, but it still receives blocks and sends its own clients' batches. Peers need no new message, so it works
beside 0.3.0. They commit without pause while a validator is stopping, so an idle chain answers in 6 s instead of 25 s.

One token bucket judges both stalls and slowness. Each block moves a deadline by twice the usual interval, with at most 1.5 s of credit.
The validator checks that itself, so it also resumes if the command is killed.

| Question | Option | Result |
|---|---|---|
| How to be absent | Close all connections | Rejected by reasoning. It is exact, but the validator cannot see a stall, and its clients wait. |
| | Drop its votes in the outbox | Rejected by reasoning. Its own tally would count them, and they would return only by retransmission. |
| | Keep them unsigned in the voter's queue | Chosen. The longest stall of a failed rehearsal was 1.6 to 2.1 s in eight simulated faults. |
| What to measure | Commit latency | Rejected by reasoning. The validator on a bridge between partitions hears everyone, so only the rate shows what the others can do. |
| After a yes | Resume | Rejected. A second firm's rehearsal would then pass on the votes of the first, which is about to stop. |
| | Refuse while another firm has a reservation | Rejected by reasoning. With 120 callers the reservations collide. |
| | Stay muted; count only blocks that lack the earlier reservers too | Chosen |
| Crashing peers | A fixed minimum uptime | Rejected. One that covers a crash every 40 s makes each of 120 rolling restarts wait that long. |
| | 15 s, tripled for each unannounced disconnection in 15 minutes | Tried. One failover to a standby then delayed every stop by 45 s, although it shows no loop. |
| | The same from the second disconnection on | Chosen. A restart or a failover costs 15 s. |
| A running 0.3.0 | Refuse | Rejected. Its documented upgrade installs the new command first, and users would gain nothing. |
| | Its own estimate for 12 blocks, with a note | Chosen |

## Measurements

Four simulated validators in four sites. The fourth has limited links to all but the one that asks. Blocks in 5 s:

| Bytes a second | Further load | Before | 10 s after a real stop | First version | Final |
|---|---|---|---|---|---|
| 12,000 | none | 67 | 20 | no | no |
| 25,000 | none | 79 | 64 | yes | yes |
| 25,000 | 45 KB/s | 94 | 1 | no | no |
| 50,000 | none | 70 | 74 | yes | yes |
| 50,000 | 45 KB/s | 107 | 27 | **yes** | no |
| 100,000 | 45 KB/s | 89 | 114 | yes | yes |

A wrong guess: that any interval below 200 ms is harmless, and that the bucket suffices. The first version passed 26 blocks in 5 s, a quarter of the
rate. The floor is now 100 ms, and a pass also needs the mean itself. A second guess, that empty blocks would hide stuck batches, did not show in this
sweep, so the mempool is not judged.

## Deleted

The vertex cover of failed links and its inference for earlier releases left the verdict, with the count of confirmation heights and the peer-protocol gate.
The status page still shows the cover, since it must answer without a rehearsal. A peer's report of a slow disk stays too: it saves a rehearsal that would fail,
and `--margin` counts validators that no rehearsal tests.

## Limits

No check foresees a first crash or a rise of the load. A link that is overloaded by a few percent needs longer than 5 s to show. The validator's own clients
move to other validators only at the real stop. A validator that has itself just started knows no peer's earlier crashes.
