# A validator of the abandoned branch stops an observer of the kept branch

An independent test of the fixes for forks, by a model, found `abandoned-validator-stops-kept-observer`. It is open.

**Steps.**

1. Run five validators with stakes 3, 3, 3, 1, 1, and admit an observer. Take machine snapshots of the first three.
2. Commit 100 transfers, stop all, restore the snapshots, and commit 5 transfers. The fifth validator stays down.
3. Resolve the fork for the shorter branch. Start the observer with empty data and without `resolve-fork`.
4. Pause the four validators for 7 s, and start the fifth meanwhile.

The observer reports a new fork, also after its restart.

**Cause,** from reading the code. An observer stores no resolution, so `Replica.recordConflict` stores the abandoned block as evidence.
`HandleResolutionsAsObserver` uses the validators' resolutions only to stop the observer, never to discard evidence that they explain.

**No fix was attempted.** An observer's peers may hold less than a third of stake, so a fix must not let a faulty one suppress evidence of a real fork.
With `resolve-fork` on the observer before its first start, the bug did not occur.

**Test.** `TestKnownIssueAbandonedValidatorStopsAnObserverOfTheKeptBranch`.
