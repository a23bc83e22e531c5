# Half of the CPU of release 0.3.0

## Result

Three alternating runs of dd78e4f0 and of release 0.3.0, with `--topology reference --seed 1`, on a dedicated 32-core EPYC guest without IFMA. The runs last 10 or 12 s, so they include
the page faults of a growing heap, which end after about 20 s. The second run of each was profiled. Every audit was clean.

| Run | 0.3.0: cores | p99, ms | Now: cores | p99, ms | Target |
|---|---|---|---|---|---|
| 24 validators, 4,000/s | 0.544, 0.503, 0.516 | 510, 546, 499 | 0.280, 0.301, 0.296 | 500, 602, 504 | **Missed:** 57% in the median |
| 12 validators, 60,000/s | 0.763, 0.706, 0.738 | 696, 677, 701 | 0.427, 0.493, 0.441 | 690, 677, 687 | **Missed:** 60% |
| 12 validators, `dominant-firm` at 125,000/s; the worst firm | Not run | | 0.70, 0.74, 0.74 | 891, 943, 898 | Met |

The p99 of 602 was not traced. The gains come from [fewer wake-ups](thread-wake-ups.md) and [key tables](key-tables.md), whose entries have each change by itself.

## Each stage

CPU in ms per second and validator, from `perf record -g` of six validators for 4 s, kernel included. Allocations and page faults count as memory, wherever they occur. The floors are estimates
from the unit costs in [cpu](../testing/cpu.md#roofline) and [execution-roofline](../storage/execution-roofline.md), for today's numbers of frames and signatures.

| Stage | 4,000/s: 0.3.0 | Now | Floor | 60,000/s: 0.3.0 | Now | Floor | The floor's work |
|---|---|---|---|---|---|---|---|
| Waking threads, `epoll` | 166 | 49 | 20 | 183 | 79 | 20 | One switch per frame |
| Signatures | 93 | 51 | 15 | 49 | 21 | 6 | 5 µs each |
| Sockets, TLS and frames | 65 | 49 | 27 | 93 | 73 | 40 | 30 µs per frame, and 310 ns per transfer |
| Mempool and relays | 46 | 40 | | 36 | 28 | | Not estimated |
| Consensus and the event loop | 45 | 31 | | 43 | 39 | | Not estimated |
| Allocation, page faults, collector | 41 | 37 | 0 | 63 | 60 | 0 | |
| Decoding, digests, keys and names | 16 | 21 | 1 | 83 | 87 | 18 | 300 ns per transfer |
| Execution, commits, checkpoints | 11 | 11 | 1 | 71 | 68 | 16 | 265 ns per transfer |
| Block log and signing log | 19 | 17 | 17 | 26 | 23 | 17 | The syncs, as measured |
| API and the rest | 23 | 21 | | 53 | 38 | | Not estimated |
| **All** | **525** | **327** | | **700** | **516** | | |

## What stands in the way

**At 4,000/s the profile is flat.** Outside the kernel, the runtime and the signatures, no function has more than 1.3%. The leaves are map lookups, allocations and first reads of a batch, so the cause is
probably cold caches; these guests have no hardware counters to show it. The missing 35 ms/s need fewer than today's 900 frames and 18 heights a second, [which costs latency](fixed-costs.md).

**At 60,000/s the work per transfer did not fall.** It is 2.6 µs against a floor of 0.6, spread over about twenty steps of at most 0.3 µs. The profiled run also had twice the usual time in wake-ups.
It probably spent some time on two threads, since 0.49 cores is near [the threshold](thread-wake-ups.md#when-one-thread-is-enough).

**On 120 two-core machines at 4,000/s the target of 0.2 cores is far off.** One run with the raw calls, one thread and the first key tables took 0.37 on a set whose host withheld 9% of the CPU. It had no
paired run without them. One validator there spent 19% on signatures, 8% in the monitor thread, 7% allocating and 2% in `futex`. Those machines have IFMA, so the tables serve only a tenth of that 19%.

## Not built

| Design | Most that it could save at 60,000/s |
|---|---|
| Storing each batch once, on arrival | Part of the block log's 17 ms/s, or 3%. The same bytes are written either way, and [a precommit hardly waits for them](../storage/block-log-writes.md#what-waits-for-a-blocks-sync). |
| Blocks and commits in separate files | No CPU; it shortens a certificate's wait on a slow disk. |
| No `Operation` for a plain transfer | About 5%, by the earlier estimate. The digest still needs the plain form. |
| `SO_RCVLOWAT` for the rest of a large frame | About 3%, by arithmetic. A mistake in counting the bytes that TLS holds would stall the connection. |
| Flat hash tables for the recent IDs | About 1.5% at 4,000/s, by the profile, which is below what these runs resolve. |
