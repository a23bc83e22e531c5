# The chain did not resume if every holder of the kept state had a gap

Case: `kept-state-above-gap-never-resumes`. A regression of [an earlier fix](archive-revives-abandoned-branch.md).

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Both holders of the kept branch had imported a snapshot above the fork. After the runbook they waited for a confirmation, and the emptied validators stayed at height 0.
`diagnose` told the holders to rename their data.

**Cause.** Only a follower with a block above the gap ends the wait, and none existed.

**Fix.** `diagnose` says to keep the data, and prints the last block. The runbook has the members keep that block with a second `resolve-fork`. No gap follows it, so its holders run,
and their snapshot has a hash chain from a kept block.

**Still open.** That step is manual: `TestKnownIssueOnlyKeptStateAboveAGapNeedsASecondResolution`. A snapshot does not name its ancestors, so an emptied validator cannot tell these holders from
those of the abandoned branch.

**Rejected.** Block times can exclude the abandoned branch only if it is the newer one, and only where the evidence is stored, which an emptied validator lacks. Accepting the only state that
any validator offers would let one faulty validator revive the abandoned branch.

**Test.** `TestResolutionOfTheReportedTipRestoresTheOnlyKeptStateAboveAGap`.
