# Batches ahead of the proposal, or erasure-coded blocks

## Problem

A 2 MB block sent whole to 119 peers is 238 MB from one validator. Two designs avoid that:

- **batches**: every batch goes to every validator as soon as it is accepted, and a proposal only names them.
- **coded**: a site's collector sends its batches only to the upcoming proposers: all up to the first
  that they can reach in time, and one more. The origin sends a batch again if those pass it over. The
  proposer splits the block into up to 15 data and 5 parity shards (Reed-Solomon, under a Merkle root)
  and sends each shard to a different validator in every site, which passes it to the rest of that
  site. Missing batches are fetched as in the other design.

## First measurements

24 validators on one loaded machine, reference topology, 15 s, one run per row. Other work ran at the
same time, so only large differences mean anything: a repeat of the first row gave 556 and 1,449 ms.

| Design | Transfers/s | p50, ms | p99, ms | Copies per site |
|---|---|---|---|---|
| coded, 12 KB shards, consensus connection only | 600 | 433 | 678 | 1.98 |
| coded, 8 KB shards, overflow on the bulk connection | 600 | 418 | 543 | 2.02 |
| batches | 600 | 409 | 518 | 2.02 |
| coded, 12 KB shards, consensus connection only | 2,000 | 745 | 1,072 | 2.00 |
| coded, 8 KB shards, overflow on the bulk connection | 2,000 | 480 | 827 | 1.93 |
| batches | 2,000 | 420 | 538 | 1.97 |

The first coded version was slow. The probable cause: a proposer's connections are idle between its
turns, so whatever exceeds the initial congestion window of 14 KB waits a round trip; the next block is
then larger, and waits longer. With four validators per site, each connection carries several shards.
Smaller shards and the bulk connection (BBR) for the overflow were added together, and proposal pacing
changed between the two versions too, so the gain of each alone is not known.

Coding was expected to save bytes between sites, and does not: the copies for the upcoming proposers
and the parity add up to the two redundant copies of the other design.

## Verdict at 120 validators

120 separate two-core machines, 4,000 transfers/s, one 15 s run each, back to back:

| Design | p50 / p99, ms | Cores per validator | Messages per height | Sent per validator | Copies per site |
|---|---|---|---|---|---|
| batches | 459 / 619 | 0.30 | 6,559 | 1.67 MB/s | 1.98 |
| coded | 458 / 618 | 0.24 | 5,283 | 2.05 MB/s | 1.85 |

The expectation was a clear win for batches, and at this rate there is none: with twenty validators per site a
block's shards fit one congestion window each. Batches stay the default because they also win with few validators per
site (above), and because their data travels before the proposal, so a large block does not lengthen the critical path.
Coded blocks stay behind `consensus.block_routing` for large networks that are short of CPU at moderate rates.

## Removal

The losing variant had no deployment that needed it, and each change to the relays had to carry it. Commit b0af144 is
the last release with it, and 9969c10 the last commit.
