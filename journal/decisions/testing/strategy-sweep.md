# Every strategy of faulty members, over twenty seeds

## Problem

[The first sweep](../consensus/data-path.md#results) of the new data path had eight misses, and its floods never ended. [Cheaper rounds](../consensus/faulty-rounds.md),
[backup carriers](../consensus/backup-carriers.md) and [quotas](../storage/quotas.md) each answered some, but each was judged on its own strategies, while the others changed
the code. This sweep has them together.

## Result

Commit 8629df8, `scripts/sweep-strategies`: 120 validators, seeds 101 to 120, the first 10 s of each attack. Floods, replays, hidden blocks and
false holdings last 6 s, and `flood` with 6 or 39 firms 4 s, for memory. A cell has the p99 in seconds of the median and of the worst seed, and the
lowest share of honest blocks. 1,625 of the 1,740 runs ended, in 40 core-hours. One ran out of memory; the others, mostly with one firm, were
stopped or never started. No run left a transfer pending.

| Strategy | 1 faulty: under 1 s | 6 faulty: under 1.5 s, 90% | 39 faulty: under 5 s, 55% |
|---|---|---|---|
| `abstain` | 0.49 / 0.59, 19 seeds | 0.51 / 0.67, 99% | 0.66 / 1.57, 98% |
| `censor` | 0.48 / 0.51, 19 seeds | 0.50 / 0.58, 93% | 0.94 / 1.18, 65% |
| `drop` | 0.49 / 0.51, 19 seeds | 0.58 / 0.88, 92% | 1.75 / 2.47, 63% |
| `equivocate` | 0.58 / 0.76, 19 seeds | 0.74 / 0.94, 95% | 1.15 / 2.75, 74% |
| `false-height` | 0.49 / 0.51 | 0.58 / 0.91, 92% | 1.84 / 3.33, 58% |
| `false-holdings` | 0.64 / 0.74, 14 seeds | 1.09 / 1.51, 89% (**2 missed**) | 1.40 / 2.24, 50% (**2 missed**) |
| `false-orders` | 0.48 / 0.51, 19 seeds | 0.48 / 0.53, 93% | 0.48 / 0.51, 64% |
| `false-routes` | 0.49 / 0.51, 17 seeds | 0.59 / 0.88, 92% | 1.82 / 3.24, 60% |
| `flood` | 0.51 / 0.53 | 0.73 / 0.93, 91% | 0.75 / 0.86, 60%, 19 seeds |
| `forge` | 0.50 / 0.73, 15 seeds | 0.59 / 0.81, 92% | 0.56 / 0.72, 65% |
| `hide-batches` | 0.65 / 0.70, 16 seeds | 0.76 / 0.80, 92% | 0.78 / 0.84, 64% |
| `hide-blocks` | 0.60 / 0.73, 14 seeds | 1.09 / 1.26, 89% (**1 missed**) | 1.30 / 2.08, 50% (**1 missed**) |
| `hide-from-sites` | 0.65 / 0.74, 15 seeds | 0.81 / 1.08, 91% | 2.03 / 3.16, 56% |
| `late` | 0.61 / 0.76, 17 seeds | 0.81 / 1.64, 99% (**1 missed**) | 1.78 / 2.75, 66% |
| `late-orders` | 0.48 / 0.52, 17 seeds | 0.48 / 0.50, 93% | 0.48 / 0.51, 64% |
| `mixed` | 0.50 / 0.92, 15 seeds | 0.68 / 0.99, 93% | 1.30 / 1.94, 68% |
| `multiply-batches` | 0.48 / 0.58, 15 seeds | 0.49 / 0.74, 91%, 15 seeds | 0.82 / 1.13, 60% |
| `mute` | 0.49 / 0.51, 16 seeds | 0.64 / 0.88, 92% | 1.80 / 5.44, 61% (**1 missed**) |
| `pulse` | 0.66 / 0.69 | 0.95 / 1.06, 90% | 0.95 / 1.12, 59% |
| `race` | 0.56 / 0.75, 17 seeds | 0.77 / 0.95, 96% | 1.14 / 1.54, 67% |
| `repeated-orders` | 0.50 / 0.54, 17 seeds | 0.56 / 0.61, 92% | 0.59 / 0.65, 66% |
| `replay-batches` | 0.48 / 0.51, 14 seeds | 0.61 / 0.96, 98%, 13 seeds | 0.54 / 2.27, 63% |
| `replay-proposals` | 0.48 / 0.51, 14 seeds | 0.48 / 0.53, 91% | 0.49 / 0.52, 64% |
| `slow-probes` | 0.48 / 0.61, 15 seeds | 0.68 / 0.84, 93% | 1.60 / 3.11, 64% |
| `split` | 0.48 / 0.62, 15 seeds | 0.58 / 0.63, 92% | 0.80 / 0.95, 63% |
| `steer` | 0.52 / 0.69, 16 seeds | 0.91 / 1.11, 95%, 19 seeds | 2.57 / 3.56, 65% |
| `tamper` | 0.49 / 0.50, 17 seeds | 0.48 / 0.51, 93%, 19 seeds | 0.48 / 0.51, 65% |
| `untimely` | 0.54 / 0.64, 16 seeds | 0.66 / 0.76, 96%, 19 seeds | 0.79 / 1.08, 77% |
| `withhold` | 0.61 / 0.92, 14 seeds | 0.89 / 1.43, 99% | 1.38 / 3.47, 95% |

## Eight misses

| Strategy, firms | Seed | Miss | State |
|---|---|---|---|
| `mute`, 39 | 117 | p99 5.44 s | Not traced. Under `mute`, the last batches were seen to wait 2 to 4 s on an idle chain |
| `late`, 6 | 117 | p99 1.64 s | Not traced. A late proposer can race with its substitute |
| `false-holdings`, 6 | 112 | p99 1.51 s | See below |
| `false-holdings`, 6; `hide-blocks`, 6 | 102 | 89% honest | Probably the size of the sample |
| `false-holdings`, 39 | 103, 111 | 50 and 54% honest | The same |
| `hide-blocks`, 39 | 111 | 50% honest | The same |

The honest shares of those cells average 95 and 67%, which are the shares of stake, and 6 s hold few turns.

**Wrong guess: a longer attack would pass.** I played those four cells for 20 s, and stopped after 38 of the 80 runs. The shares did settle: at least 92% with six
firms, and 66% with 39. But the p99 rose, so the first 6 s understate these attacks. Why was not traced.

| 20 s of attack | 6 firms | 39 firms |
|---|---|---|
| `false-holdings` | 1.41 / 1.76; 4 of 14 seeds miss (114, 115, 117, 120) | 1.20 / 1.75, 7 seeds |
| `hide-blocks` | 1.42 / 1.58; 4 of 11 seeds miss (105, 109, 113, 115) | 1.24 / 1.88, 6 seeds |

The other strategies may also be worse over longer attacks. A run of 20 s takes up to 5 GB and 370 CPU seconds.

## Two substitutes could race

[The cause and its fix](../../bugs/consensus/substitute-skipped-while-it-yields.md) were found later.

`TestProposerThatAbstainsIsSkippedAndFailsNoRound` fails with seed 6 at fc8e87ef: 3 failed rounds, and a p99 of 701 ms. Ranks 1 and 2 of height 124 both get their skip certificates, propose 4 ms
apart, and split the prevotes. That is one of 40 seeds, and none of 40 at 0fcb5111. The commit that changed the timing was not found, nor why rank 1 was late. The test is unchanged.

The race is older than that. On the fresh seeds 41 to 190 it failed rounds in one run at 0fcb5111 (seed 171) and in two on the code of the release (47 and 102), with a p99 of at most 707 ms.
So a change of timing has probably only moved it onto one of the eight seeds of `make test-latency`, which fails until the race is fixed.

    wickerline-sim latency --validators 24 --sample-rate 50 --rate 1000 --duration 5s --strategy abstain --faulty 1 --seed 123 --trace
