# A retry adds no work

## Problem

Callers that time out after 5 s and submit again at once [collapsed the chain](../protocol-5/stress-tools.md#retry-storm). Once the queue was longer than the timeout, every
receipt arrived after its call had ended and was discarded, and each retry was a new batch. The blocks stayed full, of repeats.

## Options

| Option | Verdict |
|---|---|
| Limit a batch's deadline to the caller's timeout | Not built. With blocks every 2 s a batch waits for 8 to 12 s, so every batch of a busy firm would be broadcast and then expire |
| Let validators drop a second copy of an operation | Not built. It costs a lookup per operation in every mempool, and the late receipt is still lost |
| Extend the timed-out batch's own timeout for each retry | Not built. Retries that trickle in would keep the first of them waiting without a bound |
| **Attach the retry to the earlier copy, and keep late receipts** | Chosen. Each retry has its own timeout, and is in no batch |

A retry attaches only if the earlier caller has stopped waiting, by `Timeout` or by its context's deadline. So a deliberate repeat is still sent, and the
usual path indexes nothing. A refusal is never shared: the retry may have other approvals or a later checked-through time, so it is then signed by itself.

An abandoned batch is sent again only while a retry waits for it, with the same bytes, and is never signed again. So no operation is signed after its last caller's timeout.

A wrong guess: that an abandoned batch without a retry can be dropped at a failover. The retry arrives just after the timeout, and in a test both fell on the same
millisecond. Such a batch now remains, unsent, while its deadline is far.

The TypeScript client has one request per batch, which ends with its callers. Its retry sends the same bytes again, and the validator's memory of committed batches is the cache of late receipts.

## A slow network is no reason to fail over

With retries attached, a network with too little processor time still left over a third of the transfers pending. Clients failed over, and sent their batches again, for four reasons.

| Cause | Change |
|---|---|
| The result timeout follows the mean latency, which lags a sudden slowdown | Each response states `expected_latency_ms`: twice the longest recent height, or the time without a commit. The client takes the lowest statement of its healthy sessions, so one validator's false statement delays no failover |
| "Its disk has not stored the block" counted from the block's proposal. Once consensus took 2 s, nearly every validator said "not ready" after each decision | For batches it counts from the decision. Reads keep the old bound, which limits their staleness under protocol 4 |
| A batch without a result for 15 s counted as dropped, also in a queue that was simply that long | It must have been the oldest for 15 s. The first attempt asked for a later batch with a result, but a block's last bytes go to any batch that fits |
| A busy validator was silent for 200 to 700 ms | While every session states over 2 s, a quarter of that is added to the allowed silence. In a later run that cut the resent batches from 2,814 to 434 |

## Measurements

Simulator, 6 validators, `retry-storm` for 40 s at 1,500/s with processors 60 times slower; seed 1, 119,941 transfers. Each row adds one change.

| Change | Pending at the end | p50 | Batches sent to other validators | "Not ready" refusals | Operations in blocks |
|---|---|---|---|---|---|
| Retries attach | 44,311 | 27.7 s | 15,960 | 1,733 | 99,984 |
| Stated latency | 0 | 16.4 s | 12,495 | 1,224 | 130,678 |
| Slow consensus accepts batches | 0 | 8.3 s | 4,206 | 3 | About 120,000 |

With full blocks every 2 s at 600/s, the third cause moved 1,236 batches, and none without it.

Real processes on a quiet machine with 32 cores: `bench --validators 12 --topology reference --scenario retry-storm --rate 70000 --duration 32s`, which offers 210,000/s from 10 to 30 s. Three
alternating runs each. The later commit also has other work on the mempool and the ledger.

| Commit | Receipts a second, from 30 to 35 s | Waiting at 35 s | Committed a second during the overload | Worst p99 of the 8 firms within an equal share |
|---|---|---|---|---|
| cf466f19, before | 155,354; 54,626; 72,875 | 0.6 to 1.0 million, and growing | No report: stopped after 55 s | |
| 7101cdd3 | 146,369; 130,273; 126,747 | 1; 345,282; 178,630 | 182,099; 169,104; 178,361 | 1,995; 2,226; 2,529 ms |

Every transfer then had its receipt, after 189,000 to 514,000 retries. The target of 90% of the highest rate and 1.5 s is missed: the network carries all 210,000/s for 11 to 15 s, and then falls to about 135,000/s
before any call has timed out. So that fall is not the retries' doing.

## The fall is the shared disk

The same storm for 31 s on a quiet machine, with the machine's counters sampled every 2 s. Each row is one run.

| Code | Committed a second during the overload | Worst p99 within an equal share | The fall |
|---|---|---|---|
| Main before 0542aa28, after other runs on the machine | 189,579 | 1,902 ms | 11 s into the storm |
| 9a08bd20 and later, the first run of a new virtual machine | 129,407 | 13,750 ms | At once. The load generator was 14 s late |
| With the run's memory touched first; the first run | 191,531 | 1,848 ms | After 11 s |
| The same, a later run | 197,975 | 1,697 ms | After 18 s |

Twelve validators write 600 to 770 MB/s to one disk. Until the fall, 9 cores are idle, one waits for the disk, and the p99 of all firms is 0.7 to 1.0 s. Then 8 to 10 cores wait for the disk for 4 to 6 s,
blocks fall from 13 to 4 a second, and the rate to between 113,000 and 170,000/s. The writes do not rise then, and the fall comes at no fixed number of IDs, so the first guess, a merge of the ID
index, is unlikely. What stalls the virtual disk was not traced. A new virtual machine also takes its pages from the host at about 430 MB/s, so `bench` now touches the memory of such a run first.

Over the whole storm the rate is 91 and 94% of the 210,000/s offered. It is not 90% throughout, and the limit of 1.5 s is missed in the stall's seconds.
