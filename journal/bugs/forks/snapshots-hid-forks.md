# A snapshot hid a fork, and the node served both branches

Cases: `backfill-joins-two-branches` and `observer-serves-abandoned-branch`. Found by an independent test of the fixes for forks, by a model.

**How it showed.** The only holder of a branch imported a snapshot of the other. It voted, backfilled directly above its own last block, and served a
credit that no running ledger had. An archive observer that was down during a resolution took a snapshot by itself, and served its abandoned blocks as healthy.

**Cause.** Snapshots [keep the stored blocks](../storage/snapshots-keep-blocks.md) now, and name no ancestor. Only tips were compared, and backfill checked a block only
against its child. Observers got no resolution, and no answer to a `Tip`.

**Fix.**

- While a node has a gap, it sends the block below it to one peer every 3 s as a `Tip`. The ordinary search and evidence follow. Validators answer an observer's `Tip`.
- Backfill does not store a block that is not the child of the stored one below it. The gap stays, so the comparison cannot miss it.
- Validators send observers their resolutions, first on each connection. That works after the fork's height is pruned everywhere else.

An observer does not adopt a resolution: its site may hold less than a third of stake, and one faulty validator could then store a false one permanently.
It is stopped while half of its connected validators contradict one of its blocks.

**Cost.** One block read at one peer every 3 s, per node with a gap that peers still cover. One of a site's two validators can stop its observers while it is connected.

**Tests.** `TestForkBelowASnapshotIsReported`, `TestObserverReportsAForkBelowItsSnapshot`, `TestObserverOnAnAbandonedBranchStopsAlthoughItsPeersHavePrunedTheFork`
and `TestBackfillDoesNotJoinTwoBranches`.

## Before the first answer

Between its start and a peer's first answer, a node still served the blocks of the other branch. A `Tip` that agrees gets no answer, so there was nothing to wait for.

**Fix.** After each start or snapshot, a node asks its peers for their hash of the block below each gap. The API refuses the blocks through that height as not ready
until peers with over a third of stake, or half of an observer's validators, report the same hash or that they lack the block. Without the latter answer, an archive would
withhold its oldest blocks permanently. A peer of an earlier release counts as lacking the block.

**Cost.** Those blocks are unavailable for a few ticks per gap, and while a node that has restarted is cut off. One block read per peer, gap and start.
If that many peers lack the block and another has it, the blocks are served until the `Tip` reaches that one.

**Tests.** `TestBlocksBelowASnapshotAreWithheldUntilPeersAnswer`, `TestUnconfirmedBlockIsRefused`, and a new assertion in the first two tests above.
Later fixes [wait for the remaining peers](pruned-peers-confirm-abandoned-block.md) and [store the confirmations](removed-archive-withholds-blocks.md).
