# Every scenario on one machine

## Problem

With 120 validators on 32 cores, every scenario must end with no transfer pending. `steady` needs a p99 under 800 ms, and covered firms
under 2 s in faults. `burst` and `late-proposal` must be no slower than in release 0.1.0, and `late-proposal` may send 5,000 vote and
proposal messages per height. [launcher-settings](launcher-settings.md) left `burst` at twice the release's p99, most faults unmeasured,
and one report of wrong balances untraced.

All runs have seed 1 and the reference network, on a 32-vCPU EPYC guest. Figures are p99 in ms unless stated.

- **Quiet:** a guest that runs nothing else, two commits in turn, three runs each.
- **Busy:** single runs beside other work of 2 to 10 cores, mostly with shortened faults and warm-up.

*Steal* is the time for which the guest's cores waited for the host.

## Result

Every scenario once at full length, at ee58d9b, on the busy machine. Steal is the mean and the maximum of `vmstat`'s samples during the load.

| Scenario | Covered p50 / p99 | p99 of all rows | Pending | Violations | Vote and proposal messages per height | Cores | Steal, % |
|---|---|---|---|---|---|---|---|
| `steady` | 658 / 1,344 | 1,344 | 0 | 0 | 1,899 | 0.16 | 22 / 35 |
| `burst` | 1,071 / 6,370 | 6,370 | 0 | 0 | 2,032 | 0.17 | 20 / 29 |
| `restarts` | 806 / 3,739 | 3,739 | 0 | 0 | 1,965 | 0.16 | 23 / 39 |
| `restarts-together` | 570 / 1,627 | 1,627 | 0 | 0 | 1,473 | 0.15 | 4 / 10 |
| `crawl-site` | 591 / 1,553 | 119,034 | 0 | 0 | 1,385 | 0.16 | 1 / 13 |
| `crawl-link` | 1,061 / 3,807 | 3,807 | 0 | 0 | 2,070 | 0.17 | 21 / 40 |
| `lossy` | 973 / 4,330 | 4,330 | 0 | 0 | 1,939 | 0.16 | 20 / 39 |
| `partition` | 487 / 662 | 128,777 | 0 | 0 | 4,634 | 0.09 | 10 / 42 |
| `late-proposal` | 2,002 / 27,275 | 58,009 | 0 | 0 | 3,926 | 0.11 | 22 / 53 |
| `freeze` | 789 / 2,120 | 2,120 | 0 | 0 | 1,861 | 0.15 | 28 / 44 |
| `patch-day` | 1,118 / 4,793 | 4,793 | 0 | 0 | 1,812 | 0.16 | 21 / 40 |
| `site-outage` | 1,187 / 4,030 | 35,730 | 0 | 0 | 1,833 | 0.16 | 29 / 46 |
| `random-faults` | 686 / 7,103 | 18,691 | 0 | 0 | 1,977 | 0.17 | 7 / 20 |

No run left a row pending or had a violation. **Most missed their latency target**: `steady`, `burst` (against the release's quiet runs) and
seven fault scenarios besides `late-proposal`. In all but `random-faults` the host took a fifth of the machine or more. Those runs were not repeated.
The covered rows of `partition` all precede the cut. Other runs suggest that steal explains the misses, but only three scenarios have quiet
runs at full length:

| Scenario | Covered p99 | Run |
|---|---|---|
| `random-faults` | 1,483, 1,239, 1,351 | Quiet, ee58d9b. 7903b98 gave 7,017 (much steal), 1,387, 1,330, with 9% more CPU |
| `burst`, `late-proposal` | [Below](#burst-against-the-release) | Quiet |
| `steady` | About 660 to 700 in most seconds | Only the seconds before other scenarios' faults |
| `lossy`, `freeze`, `site-outage`, `crawl-link` | 1,312, 1,231, 1,145, 782 | Busy, faults of 20 s, 45e3858 |
| `patch-day` | 836 | Busy, a fault of 20 s, 3ae4c9a |
| `restarts` | None | |

## The machine decides more than the code

| Busy, at 7903b98 | Steal of 10 to 15%, no priority | No steal, priority |
|---|---|---|
| `restarts-together` | 22,960 | 860 |
| `crawl-site`, covered | 7,867 | 883 |
| `burst` | Not run | 1,242 |

The kernel's autogroups give each login session one weight. A process of another session then takes most of a core from the four
validators that are pinned to it. In the first run, 7 of the 90 remaining validators voted seconds late, and the chain stalled for 11 s.
The second column, and every later busy run, had a session of its own at autogroup nice -17. The launcher does not set that: it would
change the priority of its caller's whole session. I changed both conditions at once, so their shares are unknown. **With that much CPU
missing, faults still collapse for tens of seconds**, although no row stayed pending.

The simulator shows the collapse without a fault. With 24 validators, 4,000 transfers a second and seed 1:

| `--cpu-factor` | Heights in 15 s | Longest gap | Frames per height |
|---|---|---|---|
| 15 | 192 | 0.2 s | 962 |
| 20 | 67 | 0.7 s | 1,429 |
| 25 | 13 | 7 s | 3,502 |
| 30 | 4 | 10 s | 4,309 |

These runs sample the transfers, so no block size applies. [slow-processors](../../bugs/consensus/slow-processors.md) traces the collapse with real sizes.

## CPU

For some hours main lacked the vector code for signatures, which raised them from about 15% of a validator to 35%. The settings below
were chosen to pay for that. They were kept when the code returned, as a reserve for hosts that steal.

| Busy `burst`, without the vector code | p99 | Before the burst | Cores |
|---|---|---|---|
| Pace 150 ms, fixed gap 45 ms | 4,561 | About 660 | 0.19 |
| Pace 200 ms, fixed gap 90 ms, bundles 30 ms | 1,900 | About 745 | 0.17 |
| Pace 170 ms, gap of 110 ms × √(pending MiB), bundles 30 ms, and the new backup carriers | 2,014 | About 715 | 0.18 |

A fixed gap charges the healthy network for the overload. Validators already advertise a gap that follows the pending bytes, so
`batch_gap` scales that one: about 70 ms in `steady` and 190 ms in a backlog. It reads nothing of the machine. The third row has two
changes, so the gain of the rule alone is not measured.

| Change | Method | Result |
|---|---|---|
| One path for batches (5c06a73) | Quiet `burst`, 23 s, without the vector code | 1,032, 1,152, 1,012 against 4,266 (the guest's first run), 1,951, 1,125. CPU -3%, copies per site 1.05 against 2.1 |
| Timer slack, which lengthens the sleeps of Go's monitor thread | One busy run, a third of the validators each | 50 µs: 0.1912 cores. 400 µs: 0.1871. 1.5 ms: 0.1868 |
| Bundles of 30 ms | Busy `steady`, against 18 ms | 202,000 data frames against 192,000, since more bundles are striped. Not kept |
| The block log's scan at 128 KiB/s, not 1 MiB/s | `vmstat` in `burst` | Disk reads of 100 to 340 MB/s fell to under 100. It had taken 0.6% of a validator |
| A credit target of 5 MiB, not 3 | Busy `burst` | 1,433 against 1,390. **My guess that the limit binds the bursting firm was wrong** |

One path has a price: a lost packet costs a fetch, and single seconds of a healthy network reach 800 to 1,000 ms. Profile-guided
optimization was not tried, since every build of the program would recompile all its packages.

### `burst` against the release

| Quiet, full length | Three runs | p50 | Cores |
|---|---|---|---|
| 0.1.0 | 4,813 (the guest's first run), 2,038, 1,614 | 1,538, 697, 672 | 0.20 to 0.21 |
| 1a57514 | 1,373, 1,538, 2,985 | 607, 605, 631 | 0.16 |

The median is lower, and the ranges overlap. The third run had one episode of 4 s at the burst's end, which I did not trace. The bursting
firm now waits about 350 ms longer than the others, and earlier commits gave 1,012 to 1,152 in shorter runs. Larger batches and a
stricter confirmation of a dominant signer arrived between them, for higher rates; I did not separate those.

## `late-proposal`

### A site that never recovered

Runs of 36 s had hidden this. At full length the delayed site was still behind 60 s after the heal.

| Quiet, full length | p99, s | Pending rows | MB between sites | Vote and proposal messages per height |
|---|---|---|---|---|
| 0.1.0 | 56.4, 59.2, infinite | 0, 0, 18,600 | 2,072 to 2,511 | 9,795, 8,246, 11,284 |
| 45e3858 | 73.2, 67.7, 66.9 | 6,361, 6,017, 1,097 | 5,347 to 5,689 | 4,449, 4,342, 4,319 |

Timeouts counted a round trip as at most 400 ms, and the site's were 1.4 s. Each of its 20 validators so asked a further peer for the
same 2 MB block every 0.9 s, and also fetched all of its batches from another site. Responses took 10 to 40 s. They saturated the link
emulator's thread for that site (packets were up to 4 s late), so the links stayed slow after the heal, and the requests went on. A real
link of that capacity would do the same.

- Near the tip, one block request at a time crosses slow links, with a timeout from the real round trip and no hedge. Elsewhere the hedge
  waits for the slow start of a large block (7d365ca).
- Only a site's first hub fetches many batches across a slow link, until the eighth attempt (1c9c97e).

Together, in busy runs of 60 s: no row pending instead of 2,352, 1,730 MB instead of 3,268, and the site was level within 5 s of the heal.

### The remaining p99 is one firm's backlog

Blocks hold exactly the offered load, and two episodes of split rounds lose about six of them. Fair shares leave that backlog of 50,000
transfers to the busiest firm until the load ends. Release 0.1.0 loses more blocks but spreads the backlog, so its p50 is 5 to 8 s against
3 to 4 s, at about the same p99. The target of 2 s for covered firms cannot hold here, since the cadence alone is 2 s.

| Busy, full length, each with the rows above | p99, s | Reason |
|---|---|---|
| The SDK follows a gap of 500 ms, not 200 (181eb2f) | 59.4 | Batch headers took about 7% of a block, by arithmetic |
| Report a signer before it exceeds its allowance (5b632f4) | 58.8 | The threshold assumed four heights in flight. Blocks before the fault now hold 7,900 transfers, not 6,600 to 7,900 |
| Remove the bias of the round robin (1a57514) | 57.9 | A signer lost half a batch per block, and got nothing while its share was below one batch |

These steps are within the noise of single runs; I expected 4 s from the last. Its unit test shows the bias, 5% of the fair share before.
Some blocks still leave 5 to 10% unused in a backlog, and a half while only the busiest firm drains. Proposers without reports explain
the blocks after a failed round; the others were not traced. With six simulated validators a transfer waits 19 s, while no gap between blocks exceeds 5.4 s.
A trace shows no fault of logic there. The scenario sets a block interval of 2 s, and blocks hold about 8,100 transfers, so the chain's capacity is the
offered load. Failed rounds lose 11 s, and every later block is full, with 7,768 to 8,281. Only a shorter `min_block_interval` or larger blocks drain
that backlog sooner. `TestBlocksAreFullAfterLateProposals` shows that, and the backlog is a [known issue](../../bugs/consensus/slow-processors.md#restored-bounds).

| Quiet, full length | p99, s | p50, s | Pending rows | Vote and proposal messages per height |
|---|---|---|---|---|
| 0.1.0 | 66.6, 68.1, infinite | 12.3, 10.9, 10.6 | 0, 1,885, 8,399 | 14,679, 13,051, 13,202 |
| 3d4407d | 53.4, 54.6, 55.7 | 3.1, 2.8, 3.4 | 0 | 3,022, 2,659, 2,367 |

The release was 10 s slower here than in the first comparison, and the new runs are below both of its sets. Their covered p99 is 20 to 24 s,
since the busiest firm still has its backlog when coverage resumes.

## The wrong balances

They were the audit's fault, as far as a test can show without that run's data. If the final read of the balances failed part of the way,
the search of the blocks for pending rows was skipped. The model then lacked those transfers, and reported the balances that had been read
as wrong. A test of the merge reproduces that. The audit now gets the first height that was not searched. From there on it compares no
outcome or balance with the model, and reports their number as `incomplete`, which still fails the run. Retries, positions and the
supply are checked at every height.

## `steady` on a quiet machine

Three alternating runs of 20 s, p50 / p99 in ms: ab145b0 gave 510 / 767, 505 / 677 and 500 / 666 with 0.16 cores per validator, and 2ddda01 gave 529 / 726,
514 / 685 and 516 / 700 with 0.20. The earlier ca6c4e9 had given 485 / 642 on another guest, before the launcher's longer pace and batch gap.
