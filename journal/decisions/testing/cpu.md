# A validator's CPU at 4,000 transfers a second

## Problem

Release 0.1.0 took 0.21 cores per validator, so 120 of them filled 85% of one machine, and a slower or busier machine turned
0.7 s into several seconds. The targets were 0.12 cores with p50 / p99 of 480 / 700 ms, p99 of 1 s on 24 cores, and 1.2 s in
`burst`. **The CPU, latency and `burst` targets were missed, and a healthy p99 on a quiet machine is worse than the
release's** (see the last section). The work per message fell, and the validators spend the difference on
more heights. Repairs now feed an overload less.

All runs have 120 validators on the reference network and a 32-vCPU EPYC guest. Figures are p50 / p99 in ms. There were three methods:

- **Quiet:** a new virtual machine that runs nothing else, two commits in turn, three runs each. Its host has other tenants.
- **Busy:** single runs on a machine where other work takes 2 to 6 cores and shares the physical ones.
- **Split:** one busy run in which each change applies to another half of the validators, and a regression on their CPU times.
  Noise is the same for both halves. Changes that did nothing measured 0.4 to 1.8%.

## Roofline

Milliseconds of CPU per second and validator, from a profile of a busy run just before 098118f, with that commit's change: 7.4 heights
a second, 0.19 cores. The floors use unit costs with warm caches.

| Work | Per second | Unit floor | Floor | Measured |
|---|---|---|---|---|
| Signatures: 1,950 batches, 1,200 in certificates, 300 relayed | 3,450 | 5 µs | 17 | 36 |
| Frames, each sent once and received once | 300 | 30 µs | 9 | 29 |
| Turns of the event loop, with the Go scheduler and its monitor thread | 330 | 6 µs | 2 | 27 |
| Syncs, with their writes | 30 | Taken as measured | 11 | 11 |
| Transfers: decoding, mempool, execution, commit, garbage collection | 4,000 | 11 µs, all included, at high rates | 44 | 57 |
| The API, link checks and the rest | | | | 32 |
| **Validator** | | | **83** | **192** |
| Link emulator, in all: 36,000 packets | | 10 µs | 360 | 730 |
| Clients and audit, in all: 1,950 batches and 4,000 receipts | | | | 1,300 |

The profile is flat: the largest function, the field multiplication, has 4.7%. Most of the gap to the floor is probably cache misses.
Four validators share a core's 1 MB of L2 and each runs for about 0.5 ms at a time, and a random read of memory takes 280 ns here. That
is an inference: cache misses were not counted. A single signature, for example, took about 120 µs instead of 24.

Of the 300 frames, 150 carry batches, 110 votes and proposals, and 37 probes and heartbeats. The second path, which hides a lost
packet or a silent relay, accounts for about a third. Reaching 0.12 cores would take half the heights or no second path, and both cost latency.

`burst` needs 16,000 × 11 µs × 120 = 21 cores for the transfers at their best cost, and 8 to 12 for the rest. So it saturates the
machine, and its p99 is the backlog after 10 s: 5.6 to 9 s in three busy runs.

## Signatures

Checks took 43% of a validator. [shared-machine](shared-machine.md) rejected AVX-512 IFMA as too risky. `internal/crypto/ed25519batch` bounds
that risk: it only confirms that a whole batch is valid, and everything else goes to the library. A wrong limb gives an arbitrary point
and so a slower check; a fault in the structure of the equation is left to the tests, which compare with the library. Signatures under
one key share a term, which also helps without IFMA. From `BenchmarkConfirmAll` on the busy machine, µs per signature:

| Signatures, keys | Library | Shared terms | Shared terms, IFMA |
|---|---|---|---|
| 2, 2 | 36 | 39 | 17 |
| 48, 16 | 22 | 18 | 4.1 |
| 81, 81 | 22 | 21 | 6.7 |
| 256, 90 | 17 | 13 | 4.4 |

It was removed once, and [restored for its gain on separate machines](../consensus/own-signature-code.md). Checks now take 18%. No run was made on a processor without IFMA, where 120 validators should need about a third more CPU.

## Repairs that feed an overload

Under load, late messages started probes, fetches and resends, whose cost made further messages late. A validator now measures how
late it meets its own deadlines. No peer can forge that, and unlike its own busy time it shows a machine that others fill.

| Mean lateness | Seen | Effect |
|---|---|---|
| 0.5 to 0.9 ms | With spare CPU | None |
| Over 0.7 ms | | The block interval is at least 120 times the excess. At 40 times, load after an idle period met 48 ms and overloaded the machine for seconds |
| Over 1.2 ms | | Clients are asked for a gap of 60 times the excess, up to 32 ms: 2,200 batches a second became 1,900 |
| Over 1.5 ms | 1.6 to 2.0 ms with 120 on one machine | Bundles take 20 ms, and timeouts of repairs get a margin of 60 times the excess |
| Over 3 ms | 4 to 6 ms in `burst` | No redundant paths |

The mean rises only from 2.7 to 5 ms between a busy and a collapsing machine, and too slowly for an onset. So the margin also follows
three times the recent peak. The first rows of this table were not timed one by one; together with IFMA and SCHED_BATCH they gave
503-518 / 696-699 in 12 s runs, at 0.205 cores.

**Redundancy was the largest cause of bad runs.** One late batch at one validator made all 120 double their frames, which caused more
misses. The first fix let it expire sooner, and the second counted a busy validator's misses a quarter. It still started, at a validator that
had its core almost to itself. So a busy validator now also counts another's request as only one such miss. The price: on a busy
machine a dropping relay is answered later.

| Quiet, 20 s | Three runs | Messages per height |
|---|---|---|
| 3b88558 | 759 / 1,595 (the machine's first), 665 / 1,124, 528 / 732 | 10,028, 10,445, 4,923 |
| With the quarter weight, the 3 ms rule, the gap and ceb5ce2 | 569 / 933, 515 / 716, 514 / 717 | 4,746, 4,188, 4,200 |

It still starts now and then: one of the later quiet runs had 5,566 messages per height and 544 / 774.

## Wake-ups

| Change | Method | Effect |
|---|---|---|
| SCHED_BATCH for pinned validators | | 575 / 800 to about 510 / 700 |
| `GOMAXPROCS=1` for pinned validators | Split, twice | CPU -6.3%, -6.7%. A quiet comparison in `burst` lost up to 40% of its CPU to the host and showed nothing |
| Socket reads and writes that bypass the Go scheduler | Split | -4.7%. Since removed: below the 10% that justifies raw system calls |
| One signature by IFMA too, whose code is in the cache | Split | -3.3% |
| A timer slack of 2 ms for the runtime's monitor thread | Split | -5.1%. Not kept: it has to guess which thread that is |
| 40 MB more heap ballast | Split, twice | -1.5%, +1.7%. Not kept |
| Huge pages for the heap | Split, twice | +3.8%, +0.1%. Not kept |

I expected huge pages to be the large gain, since they take a random read from 280 to 180 ns. With 100 to 140 MB of each heap on them,
nothing changed, and I do not know why.

These gains do not show in the total, which stays at 0.20 cores on a quiet machine, with 8.5 to 9.5 heights a second. The block interval and
the batch gap follow the lateness, so they settle where the machine is about equally busy. On 24 cores the same code takes 0.167.

## The load generator

- Each SDK client built two API clients per firm whenever its directory changed. The generator took 7 GB and 3 cores, and now 1.3 GB and 2.
- The link emulator shares its process, so a garbage collection that waits for a starved thread stops every link: packets were up to 2 s
  late. That process now has priority over the validators. In a busy `burst` its schedule lag fell from 449 to 19 ms. A process of its own
  for the emulator was not built.
- I first blamed that SDK for networks that never started on the busy machine. The cause was the kernel's autogroups: `nice` counts only
  within a session, so 120 validators together weighed as much as one other process.

## A machine's first run

A new guest gets each page from its host at the first touch, which took 13 µs per 4 KB. Heaps grow for about 15 s of load.

| Preparation | First run of a quiet machine |
|---|---|
| Warm-up of 3 s | 1,040 / 3,469 |
| 9 s | 759 / 1,595 and 671 / 1,569 |
| 18 s, after touching and freeing 27 GB | 563 / 788 |

The last two steps were not timed apart. They add 20 s to a run, and 75 s to the first. Neither changes a validator or what is measured, and
a machine that owns its memory needs neither. A validator that starts on a new guest still pays for its own pages. A host that takes free
pages back undoes the touching, which is why the warm-up is longer too. The touching happens in the load generator, so its reported
peak RSS is 28 GB instead of 1.4.

## Built and removed

df5ed71 removes both.

- **The collector alone chooses the bundle interval** (ceb5ce2). One sender with spare CPU makes its site send twice the bundles. This
  saved a tenth of the messages, but its longer wait for late batches used up the gain: 518-529 / 730-953 against 515-518 / 706-719.
- **A block interval that ignores lateness up to 1.2 ms** (222907d). I took an interval of 80 ms, in a disturbed run, for the rule misreading idle
  machines. With 24 validators on a quiet machine both rules gave 53 ms and a p50 of 376 to 381 ms, and 120 separate machines ran at 55 ms.

Ending a long bundle before it is large enough to be striped gave 526 / 824 against 565 / 815 in one busy pair, within the noise. It was
not committed. Profile-guided optimization was not tried.

## Faults, and fewer cores

Single busy runs at d82e72e, with faults of 15 to 20 s; covered firms.

| Run | p50 / p99 | Where the tail is |
|---|---|---|
| 24 cores, steady | 592 / 907 | |
| `patch-day` | 566 / 916 | The last restarted validator votes after 23 s, since it gets only spare CPU |
| `site-outage` | 544 / 1,047 | 5 s after the cut, and after the heal |
| `crawl-site`, with be0c9ea | 547 / 2,197 | 0.7 to 0.8 s throughout the fault. For 5 s after the heal, the site's backlog saturates the machine |

## Against the release

Quiet, `steady` for 60 s, seed 1, each commit with its own benchmark.

| Commit | Untimed first run | Three runs | Cores | Heights a second | Generator's cores |
|---|---|---|---|---|---|
| 0.1.0 | 561 / 941 | 529 / 693, 516 / 672, 519 / 676 | 0.204 to 0.207 | 7.5 | 1.7 |
| 465cdde | 572 / 949 | 531 / 811, 533 / 895, 523 / 729 | 0.206 to 0.209 | 8.5 | 2.0 |

The median second has nearly the same p99, about 700 ms against 670. The difference comes from episodes: one failed round in the first run,
and 7 s at 840 to 1,030 ms in the second. I did not find their causes. Redundancy looks like that second episode, but these runs kept no logs.
Runs of 15 to 20 s had mostly missed such episodes, and I compared with the release only at the end. The signature checks gained about 25%
of a validator's CPU; I did not measure how much of that went to the further heights, and how much to protocol 2's quotas, relay checks and probes.

## The gains were spent on heights

The interval settled wherever timers were about 1.5 ms late, which is a machine 85 to 90% busy. Any burst then queued, and a validator
that was catching up got almost nothing. Single runs of 40 s on a quiet machine:

| Interval rule | p50 / p99 | Interval, ms | Cores |
|---|---|---|---|
| 465cdde | 489 / 701 | 91 | 0.202 |
| `block_pace = "150ms"`, two seeds | 479 / 641, 481 / 649 | 152 | 0.175 |
| 320 times the lateness beyond 0.85 ms, two seeds | 482 / 683, 482 / 657 | 108 | 0.193 |
| 5 ms for each percent that the machine is busy beyond 40% (bf3585b) | 471 / 633 | 118 | 0.185 |

Fewer heights are better on every count there, even at p50. Lateness cannot ask for them: at the longer interval it is 1.2 ms, which an
idle virtual machine also reaches, and that one gains 15 ms from the short interval. The share of busy cores in `/proc/stat` does tell the
two apart. Protocol 1's pace still caps the interval, and the fixed 150 ms suggests that a higher cap would save more CPU; that was not tried.

Alternating with the release on a quiet machine, `steady` for 60 s then gave 497-500 / 660-666 against 504-513 / 655-688, at 0.20 cores for both.

**`burst` is worse than in the release**: p99 3,170, 4,493 and 11,483 ms against 1,807 to 1,985. The host made the cores wait for 40, 103 and
280 s in those runs, and for 9 to 51 s in the release's, so only the first is a fair pair. The cause is not known. Candidates are the credit, whose
congestion limit shrinks on a saturated machine, the limit on [late signers](../consensus/late-signers.md), and the encryption of memos in the load generator.
