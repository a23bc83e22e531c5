# Backlogs and overload with too few cores

## Question

The audit's `large-backlog` runs 120 validators, their clients and the link emulator on 32 cores, and misses its limit of 30 s to a receipt. Only a machine of that
size, with nothing else on it, can answer: how much CPU time does the load need, where does the rest go, and do the four large profiles pass?

The count below shows that 32 cores are too few. So a second question needs more machines: do 120 validators with a core each recover from the same faults, at the same rate?
The smallest set is 30 machines of four cores, and one per site for the clients. The [hour at 20,000/s](../storage/soak.md) needs one machine of eight cores to itself.

All were virtual machines whose hosts took between 1 and 50% of their CPU time. Real figures are single runs, and do not separate the code from that steal. The simulated ones do.

## Where the time goes

`large-backlog`, seed 771001, sampled with `perf record -a -g` and the metrics of eight validators. Its 4,000 scenarios a second are 5,600 operations, among them groups, holds, returns and
approvals. The stall leaves 255,000. Three waves of kills take 14 s, and then one new transfer of the third busiest firm must get its receipt within 30 s. "After" is a draft with the
first three changes below and the rejected one. Both runs were ended early, since the machine's disk holds 24 GB.

| Phase, from the end of the stall | Before (05595bf4), 5.6 cores stolen | After, 0.8 stolen | It waits for |
|---|---|---|---|
| The restarted validators of the sample vote: first, last | 57 s, 63 s | 15 s, 20 s | 16 heights below the fence. Before, seven took up to 15 s each, in round 2 or 3 |
| Largest mempool, against a target of 3 MB | 29 to 34 MB | 10 to 13 MB | |
| Operations a second after that | About 7,000 | About 6,400 | The CPU: 3 to 4% is idle |
| The new transfer's receipt | None in 120 s | None in 75 s | Its own firm's backlog, which drains at an equal share |

| Percent of 32 cores | Before, 13 to 33 s after the stall | Before, saturated | After, saturated |
|---|---|---|---|
| Execution; of that, the signatures of approvals | 5.5; 1 | 25.5; 5 | 31; 7 |
| Decoding, preparing and verifying batches | 18.4 | 10.8 | 10.8 |
| Mempool, commit, block log, checkpoints and garbage collection | About 7 | About 10 | About 10 |
| The validators' other work: frames, TLS, votes, probes, read barriers, the API | 48 | 35 | 31 |
| The audit's clients and the link emulator | 16.6 | 14 | 13.5 |
| Idle | 4 | 4 | 3 |

**The count.** The first three rows are work that every validator does for every operation: 21 µs, with four processes sharing each core and its cache. A model of equal shares and the callers'
timeout of 60 s says what the limit needs. At 6,500 operations a second the transfer waits 60 s, at 9,000 it waits 37 s, and the limit takes 9,900, from the first moment and through the kills.

| Needed for the limit | Cores |
|---|---|
| 9,900 operations a second × 21 µs × 120 validators | 24.9 |
| The audit's clients and the link emulator | 4.3 |
| 120 validators of a chain that is almost idle, as measured before the load | 4.7 to 5.5 |
| Sending the batches, serving reads, and 80 restarts | Not counted |
| In all | Over 34 |

So no scheduling makes the profile pass on 32 cores, and it stays as it is. A cheaper ledger could: the profile is flat, and its largest items are the approvals,
whose [single slow pass](../../bugs/consensus/invalid-approvals-exceed-their-weight.md) is deliberate, and `listRelatedKeys`, which runs twice for each operation and takes 2.7%.
Blocks share their bytes equally, so the transfer is behind no other member's backlog. Serving a firm's newest transfer first would pass the check, and break the order of its payments.

## Causes and changes

| Cause | Change |
|---|---|
| A credit tripled every 120 ms, the time in which a healthy pool shows the other origins' batches. After a stall it took seconds, so 120 origins each saw an empty pool and took its whole target. Verifying those batches starved the blocks that would have removed them | **Slow start.** A credit is at most the initial one plus twice its signer's recent commits. That holds until a process's first decision, and for 5 s after a stall of 3 s or a decision of 1 s. It is the rule that a needed slow link had, which now has one implementation |
| Below a fence, heights overlap little, and each failed round wasted the execution of a full block. A restarted validator had no samples, and so no limit | After round 0 a block takes 100 ms to execute instead of 400. Without samples a byte counts as 150 ns. Healthy machines execute a full block within either |
| The event loop asked twice after each input whether it is cut off, with two map lookups for each validator | The count ends once the rest is no quorum: 2.6 to 0.8% of the machine |
| Validators took their own delays for those of their links | One whose last six blocks were slow, and whose timers are late too, starts no verdict on links. Neither sign suffices: any member can make blocks costly, and any pause makes a timer late |

Simulator, 12 validators with real sizes, seeds 1 and 2. The overloads offer 4,000/s for 30 s, and count from the fifth second. The outage has a stall of 12 s and three waves of kills, at 3,000/s.

| Code | Committed/s at 45, 60 and 90 times the CPU cost | Outage at 24 and 36 times: seconds until the last validator votes | Changes of a site's state in those ten runs |
|---|---|---|---|
| Before | 3,255, 3,293; 1,033, 1,727; 277, 895 | 14.9, 20.1; 25.3, 26.9 | 435 |
| Slow start | 3,107, 3,180; 2,444, 2,281; 1,083, 942 | 7.4, 18.4; 15.5, 21.3 | 74 |
| All changes | 3,107, 3,180; 2,456, 2,436; 1,266, 1,112 | 5.5, 6.9; 7.7, 7.5 | 2 |

At 90 times the cost the onset has a gap of 6 to 10 s, and from the twelfth second the rate is 92% of the proportional one. `steady` and `burst` at the normal cost are the same to the millisecond, in three seeds.

Eight real validators on one core, offered 20,000/s from another core, in four seeds: 2 to 6 changes of a declaration and 2 to 64 of a site's state before, and none and 2 to 18 with a draft that needed only the slow blocks.
Both committed 10,700 to 12,000/s, with gaps of 1.5 to 2.6 s.

## What failed

- **Coalescing inputs in an overload**, built in 7bca66e5 and removed. Verifications and turns waited for half of the measured lateness. The simulated rates were equal, and two real pairs differed by less than their steal.
- **Slow start after any stall of 1 s.** A batch that waits for its quota on an idle chain looks like that for ever, and its cancel was never released. The stall must outlast an idle block.
- **Slow start for 5 s after each start** also held back a new chain's first burst. It now ends with the first decision.
- **Counting commits from before a link became slow** let a firm fill that link at the onset.
- **A comparison on real processes** of b4817196 and 86acc54e, with 24 validators and three alternating runs, lost 28 to 48% to steal. `steady` had a p99 of 2.6 to 6.1 s, and the ranges of both overlap in an outage, with and without spare cores. It shows nothing.

## The audit's profiles

Seed 771001, with gateways and the TypeScript SDK. The times are the longest to a receipt, and until all validators sign; the limits are 30 and 45 s.

| Profile | Before | After |
|---|---|---|
| `backlog` | Not run alone | Passed: 0.7 s, 4.7 s |
| `large` | Passed: 10.2 s, 13.3 s | Passed: 9.7 s, 17.9 s |
| `large-backlog` | **Failed** | **Failed** |
| `large-backlog` with `-validators 42` | **46 s, 51 s**, with 5 cores stolen. The next episode filled the disk | The draft passed, with 2 cores stolen: 22.7 s, 30.7 s. The final code **missed** with 12 stolen: 30.7 s, 44.4 s |
| `large-disks` | Not run | **Failed**: 59 s, 78 s. A vote and 2,519 gateway payments got no answer in time, and the run was ended after 12 minutes, during its checks. It wrote 73 GB |

`large-disks` offers the same 5,600 operations a second, which leave the machine about 15% for the validators that must catch up. That count does not prove a pass impossible. After `lose-chain`, two heights took about
50 s while the host took 5 to 14% and cores were idle. That was not traced, and the simulator, with 7 of 24 validators wiped under an overload, has no gap above 3.1 s.

The audit exceeded 20,000 open files, since each signer kept a connection to every validator. It now closes idle ones, and logs its backlog.

## On separate machines

The audit controls its validators as child processes, so it cannot run there. `wickerline bench` played the faults of `large-backlog` at 86acc54e, with 5,700 transfers a second and the audit's distribution of signers.
**Those are plain transfers, which cost less than the audit's operations**, and the checks are those of the benchmark. 120 validators had a core each, with 12% steal and the reference round trips.

| After | Longest wait of any new transfer | Median below 1 s for transfers from |
|---|---|---|
| The stall of 45 s and three waves of 20 kills | 7.1 s | 14 s after the stall |
| The kill of all 120 | 14.2 s, or 12.5 s once all had started | 14 s after the kill |

All 626,923 transfers had a receipt, no call reached its timeout of 60 s, and the audit of the run was clean.

## What stands in the way

| Miss | Bottleneck | Measurement |
|---|---|---|
| Few blocks, up to 15 s apart, in sampled runs | A sampled transfer costs 80 real ones, so no limit in bytes acts: a limit must admit one batch of 256 KiB. A lower floor would shrink blocks without end wherever the time is a wait, and was not built | 67 heights at 20 times the cost, and 11 at 30, as before. With real sizes they are 89 and 23, and were 89 and 15 |
| A site of overloaded validators counts as slow | The others cannot tell its processors from its links. Probes would have to report their wait | With the clients on the same single core, 200 to 700 changes of state in a run, and gaps of up to 5.7 s |
| A backlog after late proposals | The load equals what `min_block_interval` and `max_block_bytes` allow | [No fix within the validity rules](../../bugs/consensus/slow-processors.md#restored-bounds) |
| Seconds of latency at 140,000/s, or signed singly | The slowest machines in the chain of proposals, and 35 µs for each batch | [Earlier runs](where-the-time-goes.md#what-stands-in-the-way), not repeated |
| Lookups after a snapshot | 52 runs instead of 20, and so 36 to 39 reads in a block instead of 13 to 18 | [Earlier runs](../storage/aged-id-index.md#just-after-an-installation), not repeated |
| Many status lookups | Each is a request, and a signer has one costly read at a time | [0.37 ms each](../clients/status-lookups.md), which allows about 2,700 a second |
| Followers on slow links | Each downloads every block whole: 8 Mbit/s for 2 MB every 2 s, so a link of 12 Mbit/s carries one | Arithmetic. The run with 136 followers was not repeated |
