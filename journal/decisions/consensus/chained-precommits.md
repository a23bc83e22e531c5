# Chained precommits

## Problem

With precommits in height order, blocks follow each other no faster than one precommit cycle, about 110 ms on the reference
network. Propagation alone would allow 63 ms and p50 / p99 of 343 / 466 ms, against 376 / 493.

## The rule

`spec/chained.pml` came first. The rule held as planned: precommit a child in round 0 after the own precommit for its parent in
round 0 of the same epoch. Each condition has a counterexample. The one for "round 0 only" needs four rounds at the parent's
height; with three, that mutation *holds*, and I first took that for a fault of the model.

Two details came from the code:

- The first idea was to chain on the machine's own decision to precommit. But a queued precommit waits for its block's sync and is
  dropped if its height is decided meanwhile, perhaps with another block, and the child's would still be signed. The child
  therefore waits until the parent's has *left*. That also gives the durability of all ancestors by induction, and works unchanged
  after a restart. It costs one sync where two quorums arrive together.
- A validator used to become ready at most one block below the chain's height at its start. Peers' tips no longer bound that, since
  a certificate can be W heights above them. It now waits for all but the last height that a quorum's answers leave open. Only
  reads in a stall without a fence have the weaker bound of W.

One of 20,000 fresh seeds failed (2013123, just before 7c389be), through the checker. It demanded that the parent's precommit had been
in a frame, but that validator's synced precommit had reached none. The checker now reads the signing log in that case, and
still catches the mutations.

## Measurements

`wickerline-sim latency` at 057dd2a: 120 validators, reference network, 4,000 transfers/s of which 200 are measured, 20 s, seeds 1
to 3. "In order" is the same commit with chaining and its pace switched off. The 30 random validators are killed at second 0.

| Precommits | W | Healthy p50 / p99, ms | Interval | Cores | 30 down p50 / p99, ms | Interval |
|---|---|---|---|---|---|---|
| In order | 4 | 409-423 / 530-557 | 109 ms | 0.08 | 489-504 / 636-676 | 144 ms |
| Chained | 4 | 379-390 / 537-563 | 79 ms | 0.09 | 437-444 / 582-602 | 93 ms |
| Chained | 6 | 371-377 / 491-499 | 56 ms | 0.10 | 418-420 / 555-630 | 62 ms |
| Floor | | 343 / 466 | 63 ms | | 377 / 514 | 63 ms |

Each change by itself, in single runs of 12 s just before cbb0ef2:

| Change | p50 / p99, ms |
|---|---|
| In order, W = 4 | 414 / 545 |
| In order, W = 6 | 409 / 541 |
| Chained at the old pace, W = 4 | 398 / 531 |
| Chained, fixed 70 ms, W = 4 | 381 / 531 |
| Chained, fixed 48 ms, W = 4 | 380 / 574 |
| Chained, adaptive, W = 4, 5, 6, 8 | 380 / 540, 374 / 492, 369 / 474, 372 / 499 |
| Chained, fixed 30 ms, W = 8 | 377 / 496 |

I expected chaining alone to give the gain at p99. It does not: a height takes about 300 ms, so four in flight allow one block per
75 ms, and a proposer in a far site waits for its window. Proposing faster than that makes blocks come in bursts and p99 worse. So
the pace is the time to a decision divided by W, and new chains have W = 6. A chain from 0.1.0 cannot change its W; when healthy it
gains 30 ms at p50 and nothing at p99. The price of 6 is two more heights for a restarted validator, a governance change and the
slow heights after a start of all.

In-order precommits remain as the rule of protocol 1. There is no switch, since no measurement favours them.

## Following the CPU

A validator's own busy time misses a machine that others fill. The lateness of its timers shows both, so the pace is at least 40
times the mean lateness, and never above the in-order pace. The factor is an estimate, from about twenty waits for a thread on a
transfer's path against half an interval. With all CPU time multiplied (`--cpu-factor`, single runs):

| Factor | In order | Chained, fixed 48 ms | Chained, adaptive |
|---|---|---|---|
| 5 | 465 / 592, 0.38 cores | 436 / 547, 0.46 | 435 / 538, 0.46 |
| 9 | 573 / 705, 0.64 cores | 581 / 733, 0.74 | 518 / 659, 0.72 |

The simulator gives each validator its own cores. The factor has not been measured with 120 processes on one machine.
