# Execution off the proposal chain

## Problem

A header holds its block's results. So a proposer executes its parent, selects, executes its own block, and only then can the next
proposer begin. At full blocks these executions in series were 87 of the 193 ms that a run of two heights took, and the network
stopped near 80,000 transfers/s with 0.8 of two cores in use. Each execution also held up the validator's votes and relaying for 20 to 35 ms.

## Options

| Option | Result |
|---|---|
| Send the block's order to the next proposer before executing it | Chosen. No signed byte, lock or stored format changes. Arithmetic promised 131 to 144 ms per run. |
| Prevotes sign the order, and precommits the header with its results | Not built: [its upper bound](full-blocks.md#the-upper-bound-of-prevotes-on-the-order) is 5% more. It changes locks, the signer and the models, and saves no CPU, which is now the limit. |
| Results in the next block's header | Not built. A receipt would wait for a second block. |

An order is a hint. Its receiver executes the first one of a height, from the expected proposer only, after all proposed blocks.
The block uses that execution only if parent, data hash, time and proposer are equal, so a false order costs one execution.
In the measurements below, the receiver still waited for the parent's proposal. [Full blocks](full-blocks.md) has the later work.

## Measurements

24 two-core machines in six sites, six client machines, single runs. Offered 110,000/s for 12 s, which saturates every build, so the
number of heights measures the chain of proposals.

| Build | Heights |
|---|---|
| 2ddda01 | 135 |
| The new data path | 126 |
| And execution on its own goroutine | 122 |
| And the order to the next height's proposer | 128 |
| And no interval floor after a full block | 114 |
| And the ledger's workers in series | 126 |

All of them settled 85,000 to 88,000/s with p99 of 7 to 15 s: the differences are noise.

**Wrong guess: the next height's proposer.** In a run of two that is the same validator for the first block, so the following proposer
got only the second order, and its ledger lacked that block's parent. With the orders of the whole run, at 105,000/s, the median run took
138 to 156 ms (100 to 113 between proposers, 38 to 43 inside the run) against 154 before. The mean stayed at 180 to 198 ms.

**The limit moved to the CPU.** The machines were 60 to 85% busy: 0.8 to 0.95 cores for the validator, and 0.45 for the virtual network
outside it. The mean exceeds the median because some proposer in the chain is always short of CPU. Below saturation the orders change
nothing measurable: 384 and 489 ms against 388 and 493 at 4,000/s.

## The data path at a high rate

120 two-core machines, 60,000/s for 12 s, single runs. The simulator had shown none of these differences.

| Build | p50 | p99 | Copies per site | |
|---|---|---|---|---|
| 2ddda01 | 558 | 800 | 1.02 | 8,322 frames per height |
| Every validator reports its holdings to the next proposers | 921, 998 | 8,401, 7,916 | | 2,950 control frames per height, most of them at two proposers |
| Hubs report for their sites | 628 | 1,342 | 1.46 | 140 batches fetched per height |
| And two vote paths instead of three | 591 | 1,106 | 1.46 | |
| Two paths, one copy of each batch, and blocks take no batch in its first 20 ms | 564 | 1,322 | 1.04 | Four failed rounds |
| The same with 40 ms, and an allowance of 2 MB | 617 | 1,693 | 1.07 | Four failed rounds |
| Three paths, one copy, 40 ms (chosen above 6 MB/s of commits) | 559 | 830 | 1.04 | No failed round |

I had expected the third vote path to be a cost at this rate. It is what kept rounds from failing, because busy relays are late.

## What limits the rate now

120 two-core machines, single runs of 12 to 45 s, an early build of the chosen row. Simulations ran on other machines meanwhile.

| Run | 2ddda01, p50 / p99 | This build |
|---|---|---|
| 60,000/s | 558 / 800 | 614 / 1,150 |
| 80,000/s | 673 / 1,292 | 633 / 1,223 |
| 100,000/s | Not run | 958 / 9,782: blocks are full, and the busiest firm waits |
| `freeze` at 50,000/s | 642 / 5,302 | 722 / 2,503, with 13 failed rounds |
| `restarts-together` at 50,000/s | Not run | 620 / 1,818; the last validator voted after 6.9 s |

About ten full blocks commit per second, and 110,000/s needs fourteen.

**One slow machine delays its whole site.** In every run of 60,000/s or more, all validators of eu-west fetched about six batches per height,
which is one carrier's share. One machine there received proposals 40 to 70 ms later than its neighbors. That site's execution stage, which
includes the wait for batches, took 43 to 72 ms against 12 to 35 in the sites outside Europe. eu-central suffered too, probably because
its routes pass through other sites' carriers. Every block has a batch of every carrier, so the slowest carrier sets the site's pace, and the site's proposers set
the chain's. Under `freeze` the quorum needs that site.

Levers that were not built at that time: choosing carriers by their measured delay; selecting on an order's result; two runs per site; prevotes on the order.
