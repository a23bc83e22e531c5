# Rounds under a faulty third

## Problem

With 39 faulty firms of 120, the p99 must stay under 5 s in every seed. [One sweep](data-path.md#results) had 12 s for `equivocate`, 9.2 s for `drop`,
and 5.2 and 5.3 s for `mute` and `false-height`. I expected one cause, a series of slow failed rounds. I traced the four seeds by listing, for
each event of each round, its first, median and last time among the honest validators, and the sites that saw it. There were two causes.

**Late rounds**, in `equivocate` only. Rounds 0 to 2 took 0.3 s each, and rounds 3 and 4 took 2.6 and 3.8 s, nearly all in the prevote and
precommit timeouts. The next height of the run then repeated that with the same five proposers. Only a validator that had received both
messages itself penalized an equivocator, and a skip needs all 81 honest ones.

**A site's only honest member**, in the other three. When the coalition fills two sites, one honest validator has 19 relays that drop everything. It learned each
proposal and certificate through a stall, 0.5 to 1.5 s late. Every skip needed it, and under `mute` every quorum. Its requests for several ranks then left
together, several substitutes proposed at once, and they split the prevotes. Those failed rounds were the symptom.

## Options

Simulator, the first 10 s of an attack by 11 of 36 firms at 1,000 transfers/s. A cell has the mean and the worst p99 in seconds. Any change of timing
reshuffles which seed is worst, and moves a mean by about 0.1 s, so most single steps are within the noise. The traces decided more than the tables.

Each row adds to the one above it; 24 seeds.

| Change | `equivocate` | `withhold` | `drop` | `mute` | `false-height` | Kept |
|---|---|---|---|---|---|---|
| None | 0.97 / 1.29 | 1.42 / 3.17 | 1.70 / 3.38 | 2.15 / 4.59 | 1.72 / 4.39 | |
| The shortcuts cover eight rounds, not three | The same runs | | | | | Yes |
| Evidence from a peer penalizes: the lowest honest share rose from 71 to 89% | 0.97 / 1.60 | | | | | Yes |
| Timeouts grow by a quarter, not a half. A fetch gets 1 s from the proposal's arrival, not after the timeout | 0.96 / 1.60 | 1.47 / 2.55 | 1.79 / 3.37 | 1.96 / 3.52 | 1.98 / 4.58 | The second |
| A quorum from another site, while the local one is silent, starts a direct exchange | | | 1.72 / 3.34 | 1.83 / 3.07 | 1.59 / 3.75 | Yes |
| Each higher rank's proposal gets that second anew | | 1.45 / 2.62 | 1.72 / 3.34 | 1.83 / 3.07 | 1.63 / 3.74 | Yes |
| A substitute is not skipped before the farthest validators can have requested it | | 1.43 / 2.66 | 1.69 / 2.78 | 1.79 / 3.08 | 1.67 / 2.95 | Yes |
| For comparison: everyone always exchanges directly, at 2.3 times the frames under `drop` | | | 1.47 / 3.56 | 1.52 / 3.07 | 1.58 / 4.72 | No |

No seed of 36 validators reached round 3 under `equivocate`. The seed of 120 that had 12 s has 1.8 s now.

The next steps had a later data path, so each has its own baseline.

| Change | Strategy and seeds | Without | With | Kept |
|---|---|---|---|---|
| The prevote timeout covers a round trip more. A few faulty prevotes had started it, and it ended 100 to 170 ms before the fetch of the missing voters | `drop`, 18 | 1.81 / 4.09 | 1.54 / 2.83 | Yes |
| | `mute`, 18 | 2.09 / 5.33 | 1.95 / 3.71 | |
| | `race`, 18 | 1.17 / 1.83 | 1.22 / 1.94 | |
| | Three dropping firms of twelve at real size, 48 | 1.17 / 3.19 | 1.12 / 2.08 | |
| A missing certificate is requested at once in any stall, a missing proposal also from arbitrary peers, and repeats back off per round | `mute`, 24 | 1.92 / 3.71 | 2.14 / 4.26 | Yes |
| | `drop`, 24 | 1.52 / 2.83 | 1.67 / 3.32 | |
| With it: a step ends once no *block* can win, though nil still could, and a silent site's direct exchange is renewed | `mute`, 48 | | 1.73 / 3.30 | Yes |
| | `drop`, 24 | | 1.53 / 2.31 | |
| With those: the request for a certificate also counts as the first stall | `mute`, 48 | 1.73 / 3.30 | 1.80 / 4.05 | No |
| A turn counts as missed although the block waited for work | `late`, 1 of 24, 8 seeds: slowest transfer after 6 s | 716 ms | 498 ms | Yes |

The earlier requests were no gain in their own rows. I kept them for a trace of 120 validators under `mute` (6.0 s), in which a site lacked a proposal for
1.7 s because it had asked one faulty peer, and one validator waited 1.4 s for its next retransmission to ask for a certificate.

**The price of eight shortcut rounds.** A round that ends early can hide a lock from the next proposer. `spec/termination.pml` now needs ten rounds
where it needed six, and has a counterexample for nine. The added rounds take three message delays each. Ending a late round only on
proof of equivocation was not built: a proposer that gives its block to half of the validators causes the same split without a proof. Substitutes in later
rounds would change the frozen schedule of protocol 2.

## Slow links

`late-proposal` delays two sites by 600 ms, and may use 5,000 frames with votes or proposals per height. A healthy height has 2,000. Nearly all of the
excess came from one or two heights that reach round 3, where every vote goes to everyone (14,000 frames a step), and from repeats to everyone.

| Change, 120 validators, three paths | Seeds | Median | Worst |
|---|---|---|---|
| None | 6 | 5,560 | 6,056 |
| Timeouts that grow by a quarter, and no repeat by a validator that has the certificate and lacks only the block (an earlier data path) | 3 | 7,079 | 7,092 |
| No such repeat, and growth by a half | 6 | 5,738 | 6,998 |
| Each round's first repeat goes to the relays | 5 | 4,840 | 5,734 |
| On a later data path, with the fetch's second also where round 0 has a fixed timeout | 10 | 3,763 | 5,747 |
| That second grows by a third with each round | 10 | 3,797 | 4,193 |

Slower growth was my wrong guess. It gained nothing against faulty proposers once splits ended without timeouts, and honest rounds over slow links need the growth.
The last row lengthens the longest commit gap from 6.3 to 7.3 s in the median seed, and shortens it from 9.0 to 7.6 s in the worst.

**Substitutes that waited in turn.** Two of 176 short `random-faults` seeds with real sizes exceeded 2 s. One (2.2 s) had 0.7 s on the next build and was not traced.
In the other (2.8 s) a site was 194 ms late and suspected.
A substitute waits a round trip for a suspected candidate, which was longer than the others wait for a substitute. So five were skipped one after the other,
each while it waited, and the round failed after 2.2 s. The wait is now at most half the longest round trip, and the seed has 0.64 s.

## Large blocks

`freeze` at 50,000/s had failed 13 rounds on 120 machines. The lateness cannot cover that onset: it is the 40th percentile of the last 24 proposals, and
omits those that needed a fetch. A skip now also waits up to 200 ms, in proportion to the largest block in flight. At 4,000/s that is about 10 ms.

| 18 validators, 50,000/s at real size, twice the CPU time, three frozen; 8 seeds | p99 of the median and the worst seed, ms | Most skips seen | Failed rounds |
|---|---|---|---|
| Without | 1,183 / 2,071 | 217 | 4 |
| With | 1,145 / 1,249 | 64, about what the frozen ones cause | 0 |

This was not measured on real machines. Before it, 24 machines had p99 900 ms and no failed round, and 120 saturated ones had 7 heights with a failed round.

## Results

120 validators, the first 10 s of each attack. Seeds from 201 were not used for any choice. Where a row has fewer seeds than its range, the others
were not started or gave no result within 400 s on overloaded machines, and may be the worse ones. No finished run left a transfer pending.

| Strategy and firms | Commit | Seeds | p99 of the median and the worst seed, s | Lowest honest share |
|---|---|---|---|---|
| `equivocate`, 39 | 9e3c42d | 101 to 120 | 1.15 / 1.80 | 74% |
| `drop`, 39 | 9e3c42d | 101 to 120 | 1.83 / 2.92 | 63% |
| `false-height`, 39 | 9e3c42d | 101 to 120 | 1.73 / 3.41 | 63% |
| `mute`, 39 | 9e3c42d; seed 120 at 3ae4c9a | 101 to 120 | 2.24 / 3.41 | 61% |
| `mute`, 39 | 9290f32 | 8 of 201 to 212 | 1.75 / 3.59 | 60% |
| `drop`, 39 | 9290f32 | 9 of 201 to 212 | 1.99 / 2.20 | 61% |
| `slow-probes`, 39 | 9290f32 | 10 of 201 to 212 | 1.56 / 2.32 | 65% |
| `withhold`, 39 | 9290f32 | 9 of 201 to 212 | 1.48 / 2.12 | 97% |
| `withhold`, 6 | 9290f32 | 18 of 101 to 120 | 0.88 / 1.43 | 99% |
| `mixed`, 6 | 9290f32 | 19 of 101 to 120 | 0.69 / 0.99 | 93% |
| `withhold`, 1 | 9290f32 | 11 of 101 to 112 | 0.54 / 0.65 | 100% |

These commits also have a newer data path than the sweep that showed the problem, and eight heights in flight, so the gain is not of these changes alone.

Ordinary faults got no slower. This compares dd02994 with the same commit without the changes up to it: 36 validators, 16 seeds, p99 in ms of the median and the worst seed.

| | `steady` | `freeze` | `site-outage` | `crawl-site` |
|---|---|---|---|---|
| Without | 464 / 498 | 543 / 803 | 607 / 1,304 | 591 / 740 |
| With | 468 / 498 | 529 / 882 | 541 / 1,261 | 543 / 740 |

`random-faults` at 3ae4c9a, with 12 validators, real sizes and 20 s of faults: 160 seeds had a median p99 of 0.66 s, and **seed 298 had 3.4 s**, where all should be under 2 s.
There a site is 965 ms late for 3 s. One of its validators stays at one height for about 5 s, well beyond the heal, and needs 5 s more to catch up. Meanwhile three
others stop, and the quorum needs it. I did not find why its download stood still. The next worst, seed 287 with 1.9 s, has up to 30 failed rounds, mostly races between substitutes.

## What remains

- A proposer that is silent or withholds its block in round 3 or later costs that round's propose timeout or fetch: 1.6 to 2 s, and more in each further round.
- Where the coalition fills neighbouring sites, ranks 0 to 2 of a round are all faulty, and each costs about 0.5 s until it is penalized.
- Under `mute` with firms in every site, validators start their direct exchanges one by one, and again every 8 s. Starting at the first repeat was
  not tried, since an overloaded network would then add to its own load.
- A faulty relay that delivers some votes hides the silence of its site. The second repeat then starts the exchange, as before.
