# A snapshot of the abandoned branch was installed above the resolved heights

**Found by** a review of [an earlier fix](archive-revives-abandoned-branch.md), by a model. Reproduced in the simulator.

**How it showed.** The abandoned branch exceeded `--through-height`. A faulty validator announced the resolution and offered that branch's snapshot. An emptied validator installed it,
and so did a stalled one whose tip was above the resolved heights.

**Cause.** A snapshot needed no proof of its branch if neither it nor the tip was within the resolved heights.

**Fix.** It also needs one if the tip is below those heights, or if it is higher than the tip but not newer. Block times increase along a branch, so no descendant of the tip meets the
second condition. A branch that ended before the tip's block was proposed does.

**Rejected.** A proof for every snapshot. Once the kept block is pruned, a validator with two thirds of stake could never obtain one, and no validator could catch up from a
single holder of the latest state, for the remaining life of the chain.

**Still open.** Both cases need a faulty validator and a `--through-height` that is too low:

- The emptied validator has at least two thirds of stake: `TestKnownIssueEmptiedValidatorWithTwoThirdsOfStakeInstallsAnAbandonedSnapshot`.
- The tip is above the resolved heights, and the snapshot is higher and newer: `TestKnownIssueAbandonedSnapshotNewerThanATipAboveTheThroughHeightIsInstalled`.

**Cost.** On a chain with a resolution whose kept block is pruned, an empty node needs peers with more than a third of stake that have the snapshot's block, and an empty observer
more than half of its site's validators. With fewer it waits, or needs `snapshot import`.

**Test.** `TestAbandonedSnapshotAboveTheThroughHeightIsNotInstalled`.
