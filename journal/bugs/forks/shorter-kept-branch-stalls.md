# The kept branch stayed stalled if it was the shorter one

An independent test of the fixes for forks, by a model, found `shorter-kept-branch-stalls`.

**How it showed.** Under protocol 1, validators of the kept branch reported a lost signing log after `resolve-fork`, and the chain stayed stalled.

**Cause.** They had found the fork by downloading a block of the longer branch. Its certificate held their own votes from before their rollback, and was searched
for those before the block was compared with the tip. That marked the log durably.

**Fix.** Only a downloaded block that extends the tip is searched. Another is evidence of a fork, which stops the validator anyway.

**Test.** `TestBlockOfAnotherBranchMarksNoSigningLogLost`.
