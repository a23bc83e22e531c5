# An archive filled its gap with the blocks of another branch

Case: `archive-fills-gap-from-other-branch`.

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** An archive had imported a snapshot of one branch, and its peers were on a shorter one. It served their blocks below its own. `resolve-fork` then found the kept block
in its log and accepted it, and it never voted again.

**Cause.** [The ascent](../storage/archive-gap-not-filled-from-below.md) trusted certificates, which both branches have, and [the descent from a kept block](gap-before-an-epoch-change-or-fork.md) assumed that the
blocks above the gap descend from it.

**Fix.** Both use only a peer that serves one of the archive's blocks above the gap: its tip, the block 100 below that, or the first. A descent from a known hash stores nothing if the
stored child has another parent. A faulty peer can still serve both branches of a fork, so [no block below a gap proves the ledger's branch](archive-revives-abandoned-branch.md).

**Rejected.** `resolve-fork` could refuse a log with a gap above the kept block. But that validator may be the only one with the kept state, so it is accepted and waits for a peer.

**Cost.** Up to three more requests for one block, per peer and extent. A peer that has not passed the gap is no source until it has. So the peers of the earlier tests
now also have a block above the gap; their assertions are unchanged. The forging peers of `TestTheScanFindsDamageAndNoForgeryRepairsIt` were missed at first:
the filter excluded them, so the test passed without the ascent's comparison with the stored child. They now serve the true tip, and that mutation fails it again.

**Tests.** `TestArchiveFillsNoGapFromAPeerOnAnotherBranch` and `TestFaultyPeerCannotCloseAGapWithAKeptBlockThatIsNotTheStoredParent`.
