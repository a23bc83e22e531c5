# Figures of protocol 2 before release 0.2.0

These runs preceded the [data path without modes](../consensus/data-path.md). Several have not been repeated since: slow and cut sites, power loss, the
peer, and the upgrade on 120 machines. The hardware and the method are those of [the current figures](../../../docs/performance.md). Times are in ms.

## Steady load

| Run | p50 | p99 | Cores per validator |
|---|---|---|---|
| One machine, bf3585b, run 1 | 500 | 666 | 0.20 |
| One machine, bf3585b, run 2 | 498 | 666 | 0.20 |
| One machine, bf3585b, run 3 | 497 | 660 | 0.20 |
| One machine, release 0.1.0, run 1 | 513 | 688 | 0.20 |
| One machine, release 0.1.0, run 2 | 512 | 668 | 0.20 |
| One machine, release 0.1.0, run 3 | 504 | 655 | 0.20 |
| Separate, bf3585b, 180 s | 435 | 628 | 0.41 |
| Separate, CometBFT, 60 s | 959 | 2,080 | 0.81 |

    sudo wickerline bench --validators 120 --topology reference --scenario steady --duration 60s --seed 1

The runs on one machine alternated, each commit with its own binary. Separate machines take the same flags through
[`bench prepare`, `part` and `merge`](../../../docs/internals/benchmark.md#separate-machines); both rows used the same machines. In that run of Wickerline
the relays carried 3.1 copies of each transfer per site instead of 2, so it probably had redundant paths
on. On another set of machines d7fc92d gave 403 and 522 over 25 s. On further sets release 0.1.0 gave 451 and 588, and CometBFT at best
800 and 1,120.

## Faults

    sudo wickerline bench --validators 120 --topology reference --scenario SCENARIO

The figures cover the firms whose site has a healthy link to a quorum. A slow or cut site's own firms can wait for the whole fault.

| Separate machines | Commit | p50 | p99 | Longest commit gap | Slowest recovery |
|---|---|---|---|---|---|
| `freeze` | 465cdde | 419 | 613 | 291 | Caught up in 2.2 s |
| `patch-day` | bf3585b | 433 | 620 | 198 | First vote in 3.7 s |
| `restarts-together` | 465cdde | 426 | 620 | 499 | First vote in 4.6 s |
| Every fifth validator paused for 35 s, with 24 restarts | bf3585b | 447 | 649 | 214 | Caught up in 3.3 s |
| 39 validators with consecutive names stopped | bf3585b | 453 | 657 | 225 | First vote in 5.7 s |
| `site-outage --site na-west`, other sites | 465cdde | 424 | 698 | 402 | Caught up within 17 s |
| `crawl-site --site asia-south`, other sites, two validators down | 465cdde | 456 | 779 | 554 | Backlog drained in 37 s |

Link changes on those machines were applied 3 to 10 s late. After a power loss on all 120 validators, the first receipt came 2.2 s
after a quorum had started.

| One machine | Commit | p50 | p99 | Longest commit gap | Slowest recovery |
|---|---|---|---|---|---|
| `freeze` | bf3585b | 497 | 807 | 473 | Caught up in 6.7 s |
| `patch-day` | 465cdde | 561 | 960 | 402 | First vote in 16.5 s |
| `restarts-together`, beside a compiler | bf3585b | 517 | 1,194 | 603 | First vote in 12.8 s |
| `random-faults --seed 101` | bf3585b | 554 | 1,053 | 772 | First vote in 27 s, wiped disks included |
| `crawl-site --site na-west`, beside other work, data in memory | About d0c99cd | 509 | 1,140 | 984 | Caught up in 44 s |

**`burst` saturates one machine**, and is slower there than with release 0.1.0: in alternating runs p99 was 3.2, 4.5 and 11.5 s at bf3585b,
against 1.8 to 2.0 s. Other guests took CPU during the two slower runs.

Recovery on one machine is bound by its spare CPU. The other scenarios and sites have not been measured there with this code. The
[simulator](../../../docs/internals/simulator.md#latency) covers [random faults](../consensus/failure-detector.md#random-faults-at-full-length) and
[faulty members](../consensus/further-strategies.md#results).

## Throughput on separate machines

| Flags | Commit | p50 | p99 | |
|---|---|---|---|---|
| `--rate 50000 --duration 20s` | eb36b77 | 598 | 855 | Another set of machines |
| `--rate 70000 --duration 60s` | 465cdde | 782 | 2,360 | Holds the rate, with 0.78 cores per validator |
| `--rate 50000 --scenario restarts-together` | 465cdde | 728 | 2,249 | First vote in 31 s |

The limit is the time from one proposal to the next, not the CPU ([journal](../consensus/throughput.md)). The peer holds 6,000/s at p99 1,710.
Networks of 300 validators, and 120 on four cores, have not been measured with protocol 2. [sizing.md](../../../docs/operators/sizing.md) covers large ledgers,
memory and disks.

## Upgrade

From release 0.1.0 to bf3585b on separate machines, under load from 0.1.0's clients, with `scripts/play-upgrade`: p99 stayed at 593 to 612 while
the binaries were replaced, and was 816 in the ten seconds of the activation. No commit gap exceeded 617, a membership change included.
