# A snapshot hid a fork, and the node served both branches

Cases: `backfill-joins-two-branches` and `observer-serves-abandoned-branch`. Found by an independent test of the fixes for forks, by a model.

**How it showed.** The only holder of a branch imported a snapshot of the other. It voted, backfilled directly above its own last block, and served a
credit that no running ledger had. An archive observer that was down during a resolution took a snapshot by itself, and served its abandoned blocks as healthy.

**Cause.** Snapshots [keep the stored blocks](snapshots-keep-blocks.md) now, and name no ancestor. Only tips were compared, and backfill checked a block only
against its child. Observers got no resolution, and no answer to a `Tip`.

**Fix.**

- While a node has a gap, it sends the block below it to one peer every 3 s as a `Tip`. The ordinary search and evidence follow. Validators answer an observer's `Tip`.
- Backfill does not store a block that is not the child of the stored one below it. The gap stays, so the comparison cannot miss it.
- Validators send observers their resolutions, first on each connection. That works after the fork's height is pruned everywhere else.

An observer does not adopt a resolution: its site may hold less than a third of stake, and one faulty validator could then store a false one permanently.
It is stopped while half of its connected validators contradict one of its blocks.

**Cost.** One block read at one peer every 3 s, per node with a gap that peers still cover. One of a site's two validators can stop its observers while it is connected.
Between the start and the first answer, a node can still serve a block of the other branch.

**Tests.** `TestForkBelowASnapshotIsReported`, `TestObserverReportsAForkBelowItsSnapshot`, `TestObserverOnAnAbandonedBranchStopsAlthoughItsPeersHavePrunedTheFork`
and `TestBackfillDoesNotJoinTwoBranches`.
