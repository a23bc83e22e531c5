# Test tools that show overload and slow machines

## Problem

Three failures were seen on real machines or in the fault audit, and neither the benchmark nor the simulator could show them: a retry storm,
a slow validator, and the collapse of singly signed transfers. The benchmark's callers never timed out, its machines were equally fast, and the
simulator charged nothing for a scan of the mempool. Its random runs also sent few of the forms of protocol 5.

All figures are single runs on a 32-core machine with a load average of 50 to 130, unless they say otherwise.

## Slowing a real process

| Option | Verdict |
|---|---|
| A cgroup's `cpu.max` | Needs privileges. A quota also leaves a process that is below it at full speed. Not built. |
| A competing thread on the same core | Depends on pinning and on the scheduler, which prefers a thread that wakes. Not built. |
| `nice` | No effect while a core is idle. Not built. |
| **SIGSTOP and SIGCONT** | No privileges. The process runs for 2 ms, and then stops for twice the measured time of that slice. |

At 33.3%, a process that appends to a file in a loop made 36, 37 and 37% of its unslowed progress, in three alternating pairs. Unlike a slow
processor, the duty cycle adds up to 4 ms to work of any length, and leaves the disk and the network stack alone.

## Retry storm

With 6 validators, `--full-blocks` (about 4,000/s) and `--rate 3000`, `retry-storm` collapses completely. The rate of receipts fell from 4,772/s
to 0 within 40 s, and stayed near it after the load had ended, while blocks held a mean of 7,319 operations. 166,724 of 254,508 rows ended pending, after
1.77 million timeouts. The inferred cause: once the queue is longer than the timeout, every receipt arrives after its call has ended, and each
retry is a new batch.

A mean rate hides that, and a collapse can outlast the overload. So the report has the lowest rate of any second with a backlog.

## Quotas

A genesis file has no quotas, so `bench` votes them before the warm-up. The threshold applies to the nominal peak, since Poisson arrivals at exactly
70,000/s would cross a measured one.

## The simulator's processor time

| Option | Verdict |
|---|---|
| A constant per pooled batch, charged by the simulator | Deterministic, but it would still be charged after the scans are gone. Not built. |
| A hook in each scan | An earlier experiment. Production code has no hooks, and a new scan would be free again. |
| **The thread's real processor time in each step** | Follows the code by itself. A run then depends on the machine, so it is an option: `--measure-cpu`. |

The measured time is added to the modelled costs, so decoding and inline execution count twice, and the simulator's own transport counts too. The
checkers of a commit do not. Use it to compare, not to predict.

With 6 validators, 12,000 singly signed transfers a second for 20 s, and three validators paused from 2 to 5 s:

| Run | p50 / p99, ms | Heights | Slowest transfer was sent at |
|---|---|---|---|
| Measured, no pause | 439 / 714 | 343 | 14.8 s |
| Modelled costs only, with the pause | 3,506 / 6,896 | 174 | 10.8 s: the backlog drains under load |
| Measured, with the pause | 8,003 / 16,733 | 67 | 19.9 s: the backlog grows until the load ends |

    wickerline-sim latency --validators 6 --rate 12000 --sample-rate 0 --max-batch-operations 1 --duration 20s --faults faults.csv --measure-cpu

That run takes about two minutes and depends on the machine's speed, so it is no test. `TestEventLoopTimeDoesNotGrowWithTheMempool` asserts a ratio
instead: in a stall, an event loop without submissions took 6 to 20 times as long with 20,000 pooled batches as with 100 (50 runs; about 25 and 1.5 ms a second).

## Protocol 5 in random runs

The model forgets no identifier, while the ledger of a random run may forget one after 1.5 s. Teaching the model to forget would copy the code that
it checks. Instead the clients state a true checked-through time: that of the last block before any use of the operation's identifiers. The ledger must
then answer as if it remembered everything, or refuse.

Of four bugs put into the ledger, seeds 1, 2 and 13 found an unconsumed second key, an ignored declaration time and an ignored withdraw. 600 seeds missed a key that is not
renewed by a duplicate: records outlive the retention by 5 s, which few runs reach. A test of the ledger catches that one.

The clients of latency runs still sign version 1.
