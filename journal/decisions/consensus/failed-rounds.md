# Failed rounds

## Problem

Up to six heights are in flight, each built on its undecided parent. When a block lost, a height above it could only precommit nil
once it was active, so each paid four message delays (nil precommit, proposal, prevote, precommit) after its parent's decision:
385 ms a height on the reference network, and about 500 ms with full blocks. That was the tail under faulty proposers and at peak load.

I traced it by printing every change of every validator's state per height, and listing for each event its first, median and last
time. A proposer that equivocates at both heights of its run gave this, in ms from the opening of the first:

| Height | Prevotes split | Round 1 starts | Decided |
|---|---|---|---|
| 94 | 229 | 365 | 651 |
| 95 | 798 | 953 | 1,245 |
| 96 and 97, proposed at 192 and 240 | | | 1,356 |

Three things showed. The heights failed in series. Round 1 repeated the old block to save the heights above it, so the transfers
in those waited for every failure below, where new blocks would have carried them sooner. And at height 95 a third of the
validators held back their prevote for 340 ms, for a substitute that could no longer win.

## Options

Simulator, 24 validators on the reference network, 1,000 transfers a second, the first 6 s of `equivocate`. Each row adds to the
one above it unless it says otherwise. A cell has the p99 in ms of the median and of the worst seed.

| Change | 4 firms, 16 seeds | 7 firms, 12 seeds | Kept |
|---|---|---|---|
| None | 1,258 / 2,023 | 1,466 / 1,982 | |
| **Early round**: an inactive height precommits nil for an orphan, and proposes and prevotes in round 1 | | 1,348 / 2,104 | Yes |
| Round 1 builds a new block instead of repeating the extended one | | 1,066 / 2,207 | Yes |
| A held-back prevote is cast once no new block can get a quorum | 828 / 976 | 926 / 1,427 | Yes |
| The same, but repeating the extended block | 881 / 1,170 | | No |
| The same, repeating the block with the longest branch | 881 / 1,170 | | No |
| An orphan's height precommits nil without waiting for its prevotes | 790 / 1,216 | 881 / 993 | Yes |
| Instead of that: orphans from the start of the parent's round 1, not from its proposal | 834 / 1,134 | | No |
| Instead of that: round 2 is early too | | 899 / 1,643 | No |
| Orphans from the own nil precommit at the parent's height | 798 / 1,539 | | No |
| With it, round 2 early too | 790 / 1,545 | | No |
| With both, the block interval between early proposals | 810 / 1,544 | | No |

`race` and `abstain` with 7 firms rarely fail a round. Their medians stayed at 1,123 and at 644 to 666 ms in every row.

The early round changes no signed byte and no lock. Any validator could always cast a nil vote, and a prevote in round 1 follows the
usual locking rule; `spec/chained.pml` now allows it before the parent's decision. The rejoin fences count passed rounds at every open
height already. A validator of release 0.2.0 stores the early messages and acts on them when the height is active.

A precommit of round 1 cannot be chained, since the model has a counterexample for a parent's precommit of a later round. So each
orphaned height still takes one precommit cycle, about 95 ms, which is also the pace of full blocks.

## What failed

- I expected the early round to give most of the gain. Alone it gave 8%, because the repeated block kept the heights above it alive,
  and those who lacked that block could not prevote them.
- Failing the heights above at the own nil precommit looked free. But a prevote quorum can complete after a third has timed out. Their
  precommits then split at four heights whose blocks all had to be repeated, in series.
- Casting a held-back prevote at once lost honest substitutes' blocks: the prevotes that seemed to block a new block were for it, and had
  overtaken it. The validator now waits for the failure detector's margin, from 50 ms. The table's rows have no such wait.
- A substitute waited for a batch while the others, who held the skipped candidate's block, took its block for due. It now proposes an empty one.
- The shortcut for split prevotes looked up a later epoch's validator in the current epoch. About one random seed in a hundred panicked.
- An orphan was recognized by its manifest, which needs its batches. Once those were committed in the winning branch, a third of the validators
  could not resolve it, and one height took 2.8 s. The header in the proposal now suffices.

## Races with a substitute

A failed round is now cheap but still the tail, and most begin as a race between a skipped candidate and its substitute. The figures are as
above, with 3 firms unless noted, and 8 to 24 seeds. Differences below about 100 ms in a worst seed are noise.

| Change | Strategy | Without | With | Kept |
|---|---|---|---|---|
| A fetch gets its round trip and the lateness, without a second margin | `withhold` | 850 / 1,316 | 770 / 1,135 | Yes |
| | `hide-batches`, where honest proposers need that time | 756 / 776 | 769 / 818 | |
| A substitute's requests get half the longest round trip, not a whole one | `steer` | 1,006 / 1,424 | 998 / 1,419 | Yes |
| | `false-height`, 7 firms, 12 s | 1,834 / 4,519 | 1,884 / 2,788 | |
| After a prevote for another rank's block, no parent is likely until a quorum | `race`, 6 firms | 950 / 1,460 | 938 / 1,457 | Yes |
| A candidate that has won the first height of its run gets prompt prevotes at the second | `race` | 788 / 1,003 | 783 / 933 | Yes |
| Its substitute waits for that block for one margin | `late` | 889 / 1,827, 41 failed rounds | 889 / 1,828, 34 | Yes |
| A substitute waits one round trip for a candidate that is only suspected | `abstain`, 1 firm, whose false hints name its site | 11 failed rounds in 8 seeds | None | Yes |
| Prevote a child only if its parent is the likely winner | `race`, 6 firms | 938 / 1,457 | 952 / 1,457, gap 1,041 for 541 | No |
| Return to a lower rank's proposal if the higher one is an orphan | `race`, 6 firms | 938 / 1,457 | The same runs | No |
| No extra round trip for a block that waited for work | `steer` | 1,006 / 1,424 | 1,026 / 1,421 | No |
| The failure detector's margin, from 50 ms, instead of 90 ms | `steer` | 996 / 1,367 | 955 / 1,230 | No: 90 ms comes from real machines |
| Hold back the prevote for a candidate whose substitute is overdue too | `race` with delays of 150 to 850 ms | 852 / 1,365 | 866 / 1,120 | No |
| | The same, 7 firms | 1,102 / 1,839 | 1,262 / 2,746 | |
| | `false-height`, 7 firms, 12 s | 1,884 / 2,788 | 1,635 / 5,065 | |
| With it, no extension of the propose timeout after the last skip | `false-height`, 7 firms, 12 s | 1,635 / 5,065 | 1,635 / 4,404 | No |

All kept rows together, against the code before them: `steer` 984 / 1,273 for 1,022 / 1,557, `withhold` 852 / 1,214 for 926 / 1,367,
`late` 852 / 1,575 for 909 / 1,579, and `race` 791 / 1,349 for 780 / 1,264. The slowest transfer at the onset of `site-outage` took
600 / 714 ms for 665 / 821, and of `freeze` 650 / 856 for 622 / 774.

A shorter wait only moves the moment at which a late proposal collides with the second substitute's; it now falls on the 650 ms of `late`.
Holding back prevotes removes that collision for a few firms. With a third faulty a skip needs every honest validator, so part of them hold back
for a substitute that never proposes, and the round splits after all.

## Results

Simulator, 120 validators, the first 12 s of each attack, with the changes of 7d6d23a on b2b6672. A cell has the p99 in seconds of the median and
of the worst seed, and the lowest share of honest blocks. Twenty seeds were planned; where a cell names fewer, the others gave no result.
Every transfer committed. The [earlier table](further-strategies.md#results) had another data path, so the gain is not of these changes alone.

| Strategy | 1 firm: under 1 s | 6 firms: under 1.5 s, 90% | 39 firms: under 5 s, 55% |
|---|---|---|---|
| `abstain` | 0.50 / 0.62, 15 seeds | 0.55 / 0.66, 99%, 16 seeds | 0.73 / 0.90, 97%, 15 seeds |
| `equivocate` | 0.56 / 0.69, 15 seeds | 0.67 / 0.83, 94%, 18 seeds | 1.16 / 3.82, 69% |
| `late` | 0.65 / 0.78, 15 seeds | 0.76 / 1.27, 99%, 19 seeds | 1.67 / 2.51, 78% |
| `mixed` | 0.49 / 0.70, 14 seeds | 0.69 / 1.29, 95%, 19 seeds | 1.29 / 2.29, 66% |
| `race` | 0.58 / 0.75, 17 seeds | 0.76 / 0.98, 95%, 19 seeds | 1.13 / 1.49, 66% |
| `split` | 0.49 / 0.68, 14 seeds | 0.63 / 0.72, 93%, 16 seeds | 0.87 / 1.13, 62%, 16 seeds |
| `steer` | 0.65 / 0.79, 16 seeds | 0.88 / 1.20, 96%, 19 seeds | 2.48 / 3.49, 61%, 19 seeds |
| `untimely` | 0.55 / 0.59, 14 seeds | 0.67 / 0.71, 97%, 17 seeds | 0.86 / 1.16, 77%, 17 seeds |
| `withhold` | 0.66 / 0.89, 15 seeds | 0.89 / 1.16, 99%, 19 seeds | 1.63 / 4.28, 96% |

## Two outliers

A later sweep, with 120 validators and 10 s of attack, had two runs far outside their distribution. I traced both as above.

**`mixed`, 6 firms, seed 103: p99 3.0 s, where the median seed has 0.74 s.** A proposer equivocated, and both blocks needed a fetch.
Half of the validators completed theirs and prevoted it. No validator served the other block, so its half skipped four candidates, and then
waited for the propose timeout and its extension. They prevoted nil 2.1 s after the last prevote of the first half. The rule that prevotes nil
once no substitute can win applied only to a validator without any proposal. It now also applies if the prevotes leave the incomplete block no quorum.

| Run | p99 before, ms | After |
|---|---|---|
| That seed | 3,038 | 1,490 |
| Seeds 101, 102 and 104 | 742, 775 and 736 | The same |
| 39 firms, seed 101 | 3,255 | 1,365 |
| 24 validators, 7 firms, 6 s, median / worst of 12 seeds: `withhold` | 1,371 / 3,892 | 1,371 / 2,525 |
| The same, `mixed` | 987 / 1,369 | 1,000 / 1,369 |
| The same, `equivocate`, `hide-batches` and `race` | | Within 1 ms at every quantile |

The seed is still close to the limit of 1.5 s. The rule is evaluated only when the next candidate is overdue, about every 300 ms.

**`equivocate`, 39 firms, seed 112: p99 12.0 s, where the median seed has 1.3 s. Not fixed.** The proposers of rounds 0 to 4 of one height
were all faulty, which has a probability of about 0.4% for each run of heights. Rounds 0 to 2 took 1.0 s together, round 3 took 2.6 s and round 4
took 3.8 s. From round 3 no proposer is skipped, not even the one that had equivocated in round 0, and split prevotes wait for the whole
prevote timeout and a doubled precommit timeout. Those waits let the next proposer learn of a lock, and a split of 60 to 60 does not
exclude one, since 39 validators can vote twice. Ending such a round on proof that its proposer equivocated would remove most of the wait.
That changes the liveness argument, and I did not try it.

## What remains

- A faulty proposer whose substitute in its own site is faulty too can still race with the next one, at the cost of one round.
- If round 1 loses as well, the heights above it fail that round in series.
- From round 3 of a height, each faulty proposer costs seconds. [A later change](faulty-rounds.md) removed most of that.
- None of this has been measured with full blocks on real machines.
