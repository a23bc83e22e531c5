# A data path without global modes

## Problem

Release 0.2.0 answered each strategy of faulty members with another mode. One late batch put all 120 validators on four paths for two
minutes, and one slow machine so raised the traffic 2.6 times. Three holes remained ([the sweep](further-strategies.md#results)):

- A relay passed on any pending batch as often as it was asked. Six firms raised p99 to 6 s, and 39 kept transfers pending.
- A proposer could not tell that nobody else held a batch. One firm that hid 500 KB raised p99 to 2 s.
- A large bundle had one path. With batches of real size, three dropping firms of twelve gave 11 s at 12,000 transfers/s.

Two facts were missing: who is meant to multiply a batch, and who holds it. [The manual](../../../docs/internals/consensus.md#dissemination) has the result.
All figures are the simulator's p99 in seconds, unless noted. Runs last 5 to 16 s, so that is about the worst incident.
A pair of figures includes the other changes made between its two runs, except where a table compares settings.

[Backup carriers](backup-carriers.md) have since replaced the copy through the hub and the members' pulls, and have later figures.

## Carriers

| Option | Result |
|---|---|
| Every batch's carrier follows from its ID | Not built. A bundle of ten would become 50 frames between sites and 900 inside them. |
| Small batches by their signer's site and a term of 32 heights; by four lanes if a bundle exceeds the congestion window; large ones by ID | Chosen. A requester can reach two carriers per site, and each acts once. |
| The same member index in every site | Failed. Six firms with one index dropped a site's batches everywhere for a term: 2.2. Each site now draws its own: 1.0. |

The origin gives a small batch to two collectors, one per path, where one collector used to serve both. That costs one frame per batch,
and removes the one validator that could lose both copies. The second copy enters each site at its hub, which keeps it and passes it
to the carrier. A dropping carrier then costs a fetch inside the site, and a stalled machine switches nothing on.

## Availability

A block takes confirmed batches, and 64 KiB of each signer's others. There is no limit for all signers together: at 50,000/s it would
make half of each block wait, and a block that lacks 512 KiB is skipped like one that lacks 2 MB.

| Question | Tried | Chosen |
|---|---|---|
| When to report | At half of the allowance, the busiest firm would keep reports on at 4,000/s (arithmetic) | From four allowances pending, which one run of two blocks nearly drains |
| Silent validators | A batch counts after one second at the proposer: an attacker then only has to hide it earlier | The required stake falls to none in 8 s. With 4 s, a lone proposer named 2 MB that its pulls had not yet spread |
| What a mark does | Broadcasting the marked signer's batches again, as before, multiplies copies under overload | It takes the allowance away, so a wrong mark costs time and no bytes |
| How long it lasts | A token bucket settled where 4.5 hidden batches a second still passed: p50 580 ms under `hide-batches` | 2 s, four times as long at each repeat: p50 405 ms |
| An allowance of 32 KiB | No better against dropping firms: 1.5 against 1.6 in the median, 3.1 against 2.2 in the worst seed | 64 KiB |

**Marks must reach the holders.** At first only a validator that had waited for a batch marked its signer. But the proposer that names
a dropped batch is one that holds it, and has never waited. So a batch that proposals pass over marks its signer too. That took one seed of
the three dropping firms from 6.7 to 2.1. It has a price: 39 censors now cost their victim up to 1.9, where they cost 1.0. Judging by a
proposal's arrival also let one racing proposer mark everybody, so the block's own time bounds it.

**Who reports.** At first every validator reported to the next proposers. The simulator showed no cost, and 120 real machines collapsed
at 60,000/s: a proposer got 2,400 frames a second. Now [a hub reports for its site](orders.md). A faulty hub can so confirm falsely for its
whole site. With 11 of 36 firms doing that (`false-holdings`), three seeds gave 1.0 to 2.0, against 0.9 to 1.0 without the reports.

## Three dropping firms of twelve, at real size

| Step | Median seed | Worst seed |
|---|---|---|
| Release 0.2.0, one seed | 10.8 | |
| Carriers, reports and pulls, three seeds | 4.5 | 5.7 |
| Marks by passing over; two hubs; a peer that has not answered is asked last; eight seeds | 1.85 | 2.55 |
| The origin sends its large batches itself, up to 1 MiB/s | 1.61 | 2.24 |
| Three paths, fetches in shares, and the lateness below; ten seeds | 1.47 | 1.85 |
| Bounded pulls and hub reports; the same ten seeds, on which the last variants were chosen | 1.40 | 1.95 |
| The same design, twenty other seeds | 1.61 | 3.89 |

Four of those twenty exceed 2 s. In the worst, the three faulty firms are consecutive candidates, withhold their blocks and fail rounds.
After unrelated changes of timing, two of the first eight did too (2.17 and 2.48), so the limit of 2 s holds for about four seeds in five.

I had expected pulls to carry the load. They are too slow for that: a report, a delay and a round trip take 600 ms, and the block is
proposed after 100. They let confirmation finish. What counted was that blocks stop naming what others lack, and that a fetch succeeds at
its first attempt.

A fetch of 64 KiB takes three round trips on an idle connection, by when its honest proposer has been skipped. Each member of a site
now fetches a share. Pushing the answer through the carriers was not built: six batches collide on twenty carriers half of the time.

## Paths of votes and proposals

120 validators, `drop`, one seed for each placement of the faulty firms:

| Paths | Frames per height | 1 firm | 6 firms | 39 firms |
|---|---|---|---|---|
| 2 | 2,980 | 0.49 to 0.53 | 1.00, 3.04, 1.32 | 3.4, 2.9, 5.3 |
| 3 (chosen) | 3,560 | 0.49 to 0.53 | 0.98, 0.89, 0.88 | 6.1, 5.3, 2.8 |
| 4 | 4,160 | 0.49 to 0.50 | 0.75, 0.86, 0.90 | 2.8, 2.4, 4.5 |

With two paths, six firms in one site hold both of its relays at 8% of the heights. Its honest proposers are then late, race with their
substitutes and fail rounds. At 150 µs per frame and end, a path costs 0.03 cores per validator. The launcher sets two where validators
share cores. Sending each collector's votes to the relays of all paths cost a quarter more vote frames, and changed nothing measurable
(2.8 against 2.9 with 19 of 60).

**With 39 firms the paths were not the cause.** Starved honest proposers and the faulty third together exceeded 40% of the turns. That
raised the usual lateness to seconds, which delayed every fetch and repeat, which starved them further. The estimate is now the 40th
percentile, not the 60th, and omits proposals that had to be requested. A third of the proposers can still move it in neither direction.

## Repairs

| Change | Effect |
|---|---|
| Asking the skipped proposer for its proposal, as redundancy did | Removed. It helps one that races: 1.63 and five failed rounds in eight seeds, against 0.73 and none (with the bound on marks above) |
| A second repeat waits for the round trip to a quorum, slow links included | `late-proposal`: 23,000 to 6,200 vote frames per height. Slow votes had been taken for lost ones, and direct exchange began. With one and a half round trips: 4,200 to 4,700 on two paths |
| A higher height's certificate triggers a request; an origin resends once a proposal, not a decision, has passed its batch over | Three firms in one site of ten: worst of six seeds 1.65 to 1.04 |
| A fetch alternates between known voters and arbitrary peers | `false-height`, 7 of 24: worst of ten seeds from 6.0 to 3.2. Asking both at once did as well, but its copies raised the dropping firms' worst seed to 3.4 |
| A skip waits a round trip longer if the parent was fetched | At first that also excused the proposer, so withholders escaped their penalty. Without the excuse the dropping firms' worst of twelve seeds fell from 2.58 to 1.84 |
| The budget of pulls charged only answers that arrived first | It never acted under overload, where all are duplicates: 800,000 pulls in one run on a shared machine. Each round is now bounded when it asks |
| A direct exchange lasted 64 heights | That is 128 s at the fixed cadence, and one stall cost 10,000 frames per height on a shared machine. It now lasts 8 s |
| Resending on a detour when a link fails | Removed. `crawl-link` 483 against 487 ms |

## Results

Commit 56b57c9, 120 validators, seeds 101 to 120, the first 10 s of each attack (5 or 6 s for the costly ones). A cell has the p99 of the
median and of the worst seed, and the lowest share of honest blocks. It names the seeds if fewer than 20 ended; the others ran out of time or
memory, or were not started, and may be the worse ones. No run left a transfer pending. No run of `flood` or `pulse` ended.

| Strategy | 1 firm: under 1 s | 6 firms: under 1.5 s, 90% | 39 firms: under 5 s, 55% |
|---|---|---|---|
| `abstain` | 0.50 / 0.70, 19 seeds | 0.61 / 0.84, 99% | 0.72 / 0.96, 96%, 19 seeds |
| `censor` | 0.48 / 0.56 | 0.50 / 0.68, 93% | 0.92 / 1.21, 65% |
| `drop` | 0.49 / 0.55, 19 seeds | 0.65 / 1.11, 92% | 2.12 / 9.19, 61%, 19 seeds (**1 misses**) |
| `equivocate` | 0.54 / 0.76 | 0.74 / 1.00, 94%, 19 seeds | 1.26 / 12.04, 67% (**1 misses**) |
| `false-height` | 0.49 / 0.55 | 0.61 / 0.87, 92% | 2.15 / 5.26, 59% (**1 misses**) |
| `false-orders` | 0.48 / 0.55 | 0.48 / 0.55, 93%, 19 seeds | 0.48 / 0.50, 65% |
| `false-routes` | 0.49 / 0.57, 19 seeds | 0.66 / 0.98, 92% | 2.10 / 3.50, 60%, 19 seeds |
| `forge` | 0.48 / 0.66 | 0.51 / 0.72, 93%, 19 seeds | 0.51 / 0.72, 62% |
| `hide-batches` | 0.64 / 0.75, 19 seeds | 0.70 / 0.83, 91% | 0.85 / 0.94, 62% |
| `hide-blocks` | 0.75 / 1.02, 17 seeds (**1 misses**) | 1.13 / 1.34, 87%, 15 seeds (**2 miss**) | 0.47 / 0.47, 67%, 1 seed |
| `hide-from-sites` | 0.64 / 0.69, 8 seeds | 0.93 / 1.12, 92%, 10 seeds | No result |
| `late` | 0.61 / 0.74 | 0.80 / 1.33, 98%, 19 seeds | 1.58 / 2.64, 61% |
| `late-orders` | 0.48 / 0.55 | 0.48 / 0.55, 93% | 0.48 / 0.50, 65%, 19 seeds |
| `mixed` | 0.49 / 0.89 | 0.73 / 3.04, 93% (**1 misses**) | 1.41 / 3.25, 68% |
| `multiply-batches` | 0.48 / 0.68, 17 seeds | 0.52 / 0.72, 92%, 15 seeds | No result |
| `mute` | 0.49 / 0.56 | 0.67 / 1.08, 92% | 2.40 / 5.16, 57%, 19 seeds (**1 misses**) |
| `race` | 0.59 / 0.78 | 0.78 / 0.96, 94%, 19 seeds | 1.10 / 1.38, 66% |
| `repeated-orders` | 0.49 / 0.56 | 0.53 / 0.56, 92% | 0.54 / 0.55, 64%, 19 seeds |
| `replay-batches` | 0.48 / 0.69, 17 seeds | 0.60 / 1.14, 97%, 17 seeds | 1.39 / 2.23, 65%, 2 seeds |
| `replay-proposals` | 0.48 / 0.57 | 0.47 / 0.62, 91%, 19 seeds | 0.48 / 0.58, 62% |
| `slow-probes` | 0.49 / 0.55, 19 seeds | 0.62 / 0.82, 93% | 1.81 / 4.84, 62%, 19 seeds |
| `split` | 0.49 / 0.63 | 0.62 / 0.75, 92% | 0.81 / 0.98, 63% |
| `steer` | 0.57 / 0.79, 19 seeds | 0.92 / 1.08, 95% | 2.47 / 3.40, 57% |
| `tamper` | 0.48 / 0.58 | 0.48 / 0.62, 91% | 0.48 / 0.61, 61% |
| `untimely` | 0.58 / 0.69, 19 seeds | 0.69 / 0.77, 96% | 0.84 / 1.17, 76%, 19 seeds |
| `withhold` | 0.57 / 0.89 | 0.92 / 1.45, 99% | 1.49 / 4.33, 95% |

With 11 of 36 firms, an earlier build gave 0.56 for `multiply-batches`, 1.01 for `hide-blocks` and 1.18 for `hide-from-sites`. What remains with a third faulty
is a series of withheld blocks that split the prevotes: each such round lasts about 2.5 s, with the propose timeout's extension for a fetch.

`drop` with 39 firms, seed 113, reached 9.2 s at 56b57c9 and is not fixed. The faulty firms fill two of the six sites. Heights 53 to 57 are
such a series, of 1 to 2.5 s each. The other four sites then decide heights 58 to 66 quickly, while the two fall 3 to 4.5 s behind for lack of
proposals, batches and certificates. A commit gap of 3.2 s follows, probably because the quorum needs a validator of those sites, or because
the next proposers are there. The trace was not read beyond height 66.

### Latency tests that failed

At that commit two of the eight-seed tests failed. [Cheaper rounds](faulty-rounds.md) and [backup carriers](backup-carriers.md) later made them pass.

- `mute` with 7 of 24 firms reaches 5.08 in seed 5, against 5: again a series of split prevotes.
- Three dropping firms of twelve reach 2.17 and 2.48 in seeds 1 and 7, against 2. Ten seeds had stayed below 2 before hubs reported for their sites.
  In a site of two, a faulty hub confirms batches that its neighbor lacks, which is the probable cause. Constants do not cure it:

| 40 seeds (36 where marked *) | Median | Worst | Seeds above 2 |
|---|---|---|---|
| As committed | 1.60 | 3.89 | 8 |
| An allowance of 32 KiB | 1.46 | 6.06 | 10 |
| 1 MiB of pulls per round* | 1.60 | 2.64 | 7 |
| A pull after 100 ms | 1.30 | 3.67 | 5 |
| The origin sends 4 MiB/s itself | 1.46 | 3.37 | 7 |
| The last three together | 1.28 | 2.47 | 4 |

The combination was not adopted: it still fails, and it loosens the bounds that ended a collapse under overload.

### A flood with real processes

Five minutes, reference delays, 4,000/s from the other firms. All validators, the link emulator and the flood shared eight cores, so
these runs overstate what separate machines would show. The aim was 1.3 times the healthy p99.

| Flood | Validators | Operations/s | p99 before / during / after, ms | Disk growth (bound 8,905 MB) |
|---|---|---|---|---|
| Rejected transfers | 12 | 6,217 | 513 / 948 / 617 | 502 MB |
| Refused | 12 | 6,217 | 528 / 975 / 547 | 398 MB |
| Repeated IDs | 12 | 11,337 | 573 / 1,781 / 577 | 416 MB |
| Settled | 6 | 40,553 | 1,746 (disturbed) / 1,016 / 743 | 3,453 MB |

In the first two the first four seconds set the p99, at 1.8 to 3.0 s; it then stays at 0.5 to 0.9 s. With repeated IDs the execution stage rose
from 4 to 37 ms per height. Twelve validators under the settled flood filled the machine's 24 GB disk after 160 s.

## Costs

- One machine that stalls for 400 ms every 2.5 s adds 0.6% to the frames and 0.7% to the bytes between sites (60 validators).
- With 20 times the CPU cost, the bytes between sites rise by 13% (24 validators, real sizes). Latency under overload is worse than with the
  long bundle interval, which an operator now has to set: at ten times the cost, 1.0 against 0.67 on two paths.
- At 60,000/s the second copy of small bundles made 1.46 copies per site. Above 6 MiB/s of commits there is none.
- The first version scanned every assembly for each pending batch, twenty times a second. That took 5 to 12% of a real validator's CPU.
- 18 processes, half of them release 0.2.0, played `burst` with a longest commit gap of 252 ms. The older half turned its redundancy on.
