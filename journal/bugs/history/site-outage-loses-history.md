# A validator lost history that its peers still had

**Found by** an independent test of the validators, by a model.

## How it showed

With a retention of 80 s and 5.1 MB/s of blocks, both validators of a site stopped for 74 s. At their return the peers had every block. One kept permanent
gaps with 22 received payments, and a new index could not be built.

## Cause

The history was filled from the first peer that offered any block, nearby ones first, and from its highest range. The neighbour had just installed a snapshot, so it
offered recent blocks, and the filler concluded that the backfill had time. Even from the right peer it had one source of 8 MiB/s, and alternated with the backfill.

## Fix

| Rule | Why |
|---|---|
| Ask every peer for its ranges, and start at the lowest block | Any 8 peers may have returned from the same outage |
| Fetch up to 8 chunks at once, as many as ascend 3 times as fast as the chain grew | Pruning advances at the chain's rate of a retention ago. A round above 5 s halves the number, for slow links |
| Give each chunk to the source that should finish it first, and exclude one that fails, for a doubling time | A faulty peer must not set the pace. An empty chunk goes to another source, so segments stay whole |
| A source of long-expired blocks does not set the start | An archive's years would delay the blocks that peers are about to prune |
| The backfill gets 2 s after each 30 s while such blocks remain | In a first version one turn of the backfill on slow peers let the pruning overtake |
| A server sends blocks twice as fast as the chain committed them, within 8 to 64 MiB/s | Three peers at 8 MiB/s are too slow for the highest rates |

The same script then left no gap. The filler had 1,050 blocks within 28 s, in which the chain made 500 (one run).

With 12.2 MB/s, a retention of 50 s and one validator stopped for 45 s, the old code also kept gaps, and the new one had none after 20 s (one run each).

Letting a returning validator pin its peers' blocks was rejected without a build: a faulty member could fill their disks.

## Costs and limits

- One request to each peer per minute while a gap remains, in place of 8.
- A faulty peer that asks for the densest blocks can cause reads of 64 MiB/s in place of 8.
- A round holds about 32 MiB, and 8 extents of 16 MiB if the blocks have just grown.
- Blocks that the peers prune before the snapshot and the mountain range have arrived are still lost.

## Tests

In `internal/node/repair`: `TestHistoryStaysAheadOfPruningBesideNeighborsThatReturnFromTheSameOutage`, `TestHistoryStaysAheadOfPruningThatIsFasterThanAnyOnePeer`,
`TestBlocksOfAnArchiveWaitForThoseThatPeersPrune`, `TestFaultySourcesDoNotLetPruningOvertakeTheHistory` and `TestServerSendsBlocksFasterThanTheChainCommittedThem`.
