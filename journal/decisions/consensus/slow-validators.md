# A slow validator votes, and nothing waits for it

## Problem

On 120 machines at 125,000 transfers/s only five blocks committed per second, because every block waits for its proposer and for every carrier, and some machines
had half of their CPU stolen. The failure detector finds a silent validator, and penalties find one that is overdue at most turns. A machine that is three times
slower, or stalls for 200 ms every few seconds, is neither.

## Decision

| Question | Option | Result |
|---|---|---|
| Who judges | Each peer ranks the others by their delays | Rejected by reasoning. Peers would disagree, and a site's votes must meet at one relay. A faulty proposer can also make its successor late. |
| | The validator itself | Chosen. A lie takes roles only from the liar, which could already claim to be stopping. |
| What it measures | Its prevote's time after the block's | Rejected by reasoning. It includes clock offsets, and a withheld batch raises it. |
| | The decaying peak of its timers' lateness, its latest execution and its signing time | Chosen. A mean of the timers' lateness would hide stalls: 175 ms every 3 s is a mean wait of 6 ms. |
| Compared with | The network's median | Rejected. Fresh values of all 120 cost 60 frames a second, and a sample would favour those who send most. |
| | The site's median | Chosen. Members of a site exchange frames all the time, so the value costs none. A faulty majority of a site can lower the threshold to 15 ms, and no further. |
| Bound per site | A quarter | Tried. With two slow machines in a site of four, one kept its roles: p99 645 ms. |
| | A third, rounded up | Chosen |
| Its turns | It stops proposing, as in a stop | Rejected by reasoning. Peers that have not seen the declaration would wait for it, and penalize it. |
| | It proposes unless it gets a skip certificate; requests start above the heights in flight | Chosen. No transition races with a proposal. |
| Share of turns | A limit of its own | Rejected. With the penalties, 45% of the stake could be skipped. |
| | What the penalties leave of their fifth | Chosen. The faulty share of turns has its earlier bound, and a false declaration ends no penalty. |
| Its relay work | To the next member, as for a dead one | Rejected. That member would carry twice the batches, and could become slow in turn. |
| | Divided among the others | Chosen |

False declarations can fill a site's slots. Its slow members then keep their roles, as before this design, and the liars lose theirs.
Nothing changes a block's validity. The rule needs protocol 5 only because release 0.3.0 would choose other relays.

## Measurements

Simulated, with 24 validators on the reference network and sampled transfers; p50 / p99 in ms. The `slow-machines` runs last 26 s, and their p99 includes the seconds before the declarations.

| Run | Healthy | Before | After |
|---|---|---|---|
| `slow-machines` at 4,000/s, median of four seeds | 357 / 464 | 361 / 484 | Not run: the simulated machines are too idle to show the problem |
| `slow-machines` at 25,000/s, seed 1 | 390 / 496 | 396 / 599 | 392 / 524 |
| The same, seed 2: both slow machines in one site, with the bound of a quarter | 379 / 500 | 393 / 718 | 395 / 645 |
| 60,000/s; three machines at 40 to 50% of the speed, without stalls | 500 / 676, 200 heights | 716 / 1,584, 127 heights | 556 / 903, 185 heights |
| `slow-machines` at 25,000/s for 30 s, final rules: p99 of the median and the worst of eight seeds | 521, 529 | Not run | 537, 652 |

The later build at 60,000/s has other changes too. Its slowest transfers are those of the slow validators' own firms.

Real processes: 24 validators at 4,000/s on a dedicated 32-core guest, whose host stole time unevenly. Three alternating pairs; p99 in ms of 12 s of `steady`, and of a fault of 20 s:

| Commit | `steady` | `slow-machines` | Excess |
|---|---|---|---|
| 98691f54 | 479, 492, 535 | 612, 682, 642 | 28%, 39%, 20% |
| 39970b16 | 695, 514, 520 | 735, 496, 567 | 6%, -4%, 9% |

The first run of 39970b16 waited for the host four times as long as its partner. What remains in the simulator is each machine's first stall, which precedes its declaration.

Release 0.4.0 (65748839), on such a guest with `--topology reference --seed 1 --validators 24`: three alternating pairs of `steady --duration 20s` and `slow-machines --fault-duration 20s --duration 30s`.
Every audit was clean, and no transfer stayed pending. Pairs are p50 / p99 in ms.

| `steady` | `slow-machines`, whole run | During the fault | Excess of the fault's p99 |
|---|---|---|---|
| 382 / 513 | 382 / 519 | 382 / 531, with 1.4 cores of steal | 4% |
| 375 / 496 | 378 / 499 | 377 / 496 | 0% |
| 377 / 509 | 378 / 496 | 378 / 496 | -3% |

A comparison with 0fcb5111 gave no figures: all six runs exceeded my timeout of 130 s for both scenarios. I had omitted `--fault-duration`, and `bench` plays the default fault of 60 s to its end, whatever `--duration` is.

Seven of 24 firms that claim no lag (`false-lag`), or declare slowness to changing halves of the network (`false-slowness`), made no honest validator slow at 25,000/s. They
proposed 27 to 29% of the blocks with 29% of the stake, and p99 was 499 to 520 ms.
Twenty earlier strategies, with seven faulty firms and three seeds each, had about the same p99 and share of blocks before and after. `race` looked worse by 10%, but ten further seeds
gave 970 to 1,232 ms before and 916 to 1,260 after.

## Grey failures

I expected flapping links and pauses under a second to need a design of their own. They did not: before any change, six simulated seeds of the new scenario `grey-failures` had a p99 of 692 to 848 ms
for the covered firms, with at most six failed rounds in 30 s. The slowest seconds follow a cut or a delay of one link between two sites, not a pause.

With 24 real validators and a fault of 22 s, covered p99 was 739, 728 and 1,031 ms at cb3fcfbb, and 850, 801 and 789 at 9016aa14, in alternating runs. Single seconds reach 1.1 s. At both commits the p99 of each second
stayed near 560 ms, against 480, for the last seven seconds of the run. I did not trace that; a connection that has lost a packet keeps BBR's pacing, which may be the cause.
