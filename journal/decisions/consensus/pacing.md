# Heights in flight and the pace of proposals

## Problem

Precommits follow height order, so blocks cannot commit faster than one precommit cycle: 90 ms of propagation on the
reference network. Proposing faster only queues, and proposing slower makes transfers wait for a block.

## Heights in flight

120 separate machines, 4,000 transfers/s, one 15 s run each:

| Heights in flight | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| p50 / p99, ms | 558 / 775 | 482 / 650 | 459 / 608 | 463 / 600 |

Three and four are equal here. Four is the default because a full block takes about 400 ms to decide, which caps three at
57,000 transfers/s. It costs one more height before a dead proposer is excluded or a restarted validator votes.

## Pace

120 validators on one quiet 32-core machine, one 15 s run each:

| Pace | Heights in flight | p50 / p99, ms | Execution to precommit |
|---|---|---|---|
| Computed from round trips, plus 10 ms (about 100) | 3 | 543 / 988 (one failed round) | 168 ms |
| 110 ms | 4 | 591 / 760 | 231 ms |
| 130 ms | 3 | 511 / 683 | 152 ms |
| 130 ms | 4 | 517 / 699 | 158 ms |
| 160 ms (and longer relay delays) | 4 | 531 / 756 | 145 ms |

The first version computed the cycle from the matrix of round trips. That leaves out local work, which is about 25 ms on
a shared machine, so proposals came too fast; only the limit on heights in flight hid it. The pace is now 108% of the
measured time from the own precommit to the decision, plus a third of the time for which prevote quorums wait for their
parent. That is less code, and it follows a lost site or a slow disk by itself. It gives 532 / 701 ms, so the best fixed
pace is still slightly better on this one machine.

## Proposer order

I expected the shortest tour of the sites to matter. In a propagation-only model at a pace of 115 ms it hardly does:

| Proposers | p50 / p99, ms |
|---|---|
| Shortest tour (the default) | 376 / 510 |
| Best of the 120 orders | 371 / 495 |
| Worst order | 380 / 525 |
| Only the best site, na-west | 368 / 459 |

Giving all proposals to one site would gain 50 ms at p99, and let that site censor the rest. It was not built.

## Remaining bottleneck

Separate machines give about 459 / 608 ms against a target of 400 / 560 and a floor of 376 / 493. Shorter relay delays
gain at most 13 ms. The rest is spread over three syncs of 2 to 4 ms, about 10 ms from a proposal to its execution, six
hops inside sites, and the longer pace that these cause.

The one large lever left is the order itself. A validator could precommit h+1 once it has *precommitted* its parent in
round 0: a quorum for h+1 would then imply that more than a third of stake is honest and locked on the parent. In the
same model that allows a pace of 60 ms and gives 341 / 463 ms, about 35 ms better at both percentiles. It doubles the
signature work of votes, which a shared machine cannot afford, widens the rejoin fence to two pipeline depths, and needs
a new proof. It was built later; see [chained precommits](chained-precommits.md).
