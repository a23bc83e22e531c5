# Peers without a block confirmed an abandoned one (partly open)

It was the recorded limit of [the comparison below a snapshot](snapshots-hid-forks.md), found by the model that wrote it.

**How it showed.** In a simulation, two of three peers had pruned the height below a gap. The node served its abandoned block until its periodic `Tip` reached the third.

**Cause.** A peer that lacked the block counted like one with the same block. So did every peer of an earlier release, without a request.

**Fix.**

- Only equal hashes from over a third of stake, or half of an observer's validators, confirm at once.
- If that share needs peers that lack the block, the node waits for all other validators, for up to ten retries a second apart.
- A peer that names another block gets a `Tip` at once, and its evidence stops the node within that wait.
- An earlier release is asked for the block itself, one peer per second, unless its base height shows that it lacks the block.

**A failed attempt.** The first version sent earlier releases a `Tip` and took silence as agreement. They ignore an observer's `Tip`, and 0.2.0 gets none under protocol 1.

**What remains.** The block is served if over a third of stake lacks its height, and no peer with the other block proves the fork within those retries: each is unreachable,
or its evidence does not stop the node, as with retired keys or an earlier release that answers no `Tip`. With more than ten peers of earlier releases that hold the height, not all are asked in time.

No rule removes the first cause without withholding an archive's only copy. Take two runs in which all reachable peers have pruned the height, and one validator is silent. In the first,
the node's block is on the kept branch and that validator never returns. In the second, the block is abandoned and that validator holds the other one. A snapshot names no ancestor and
both blocks have valid certificates, so the node cannot distinguish the runs. Withholding on a hash without evidence would likewise let one faulty validator block every archive.

**Cost.** Once per gap, the blocks below it are refused for ten more seconds if too few peers have that height and one validator is down. Peers of earlier releases that have it send one block
each, and confirm at one peer per second: by calculation, about 40 s with 120 equal validators.

**Tests.** `TestAbandonedBlockBelowAGapIsWithheldAlthoughOverAThirdOfStakeLacksIt`, `TestEarlierReleasesConfirmOnlyTheirOwnBranchBelowAGap`,
`TestEarlierReleasesAreAskedInTurnForTheBlockBelowAGap` and `TestOnePeerWithoutEvidenceDelaysTheOnlyCopyByMaxHashRetries`.
`TestKnownIssueAbandonedBlockBelowAGapIsServedWhileNoReachablePeerHasItsHeight` shows what remains.
