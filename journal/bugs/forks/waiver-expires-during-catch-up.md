# A waiver ended during a catch-up, and the chain forked

Case `waiver-expires-during-catch-up`, found by an independent test of recovery, by a model.

Two validators with 10 of 41 units each were restored, and one ran `accept-signing-loss`. A validator that had been down then supplied blocks
through exactly the waived height. The other restored validator voted, and a second branch started. With more blocks, the chosen one found
its own forgotten vote, reported a second process with its key, and the chain stayed stalled.

**Cause.** Two mistakes. The waiver ended at the operator's height plus the pipeline depth plus 1, although nothing bounds the forgotten votes if that
height is wrong. And only restored validators counted it: the chosen one took itself for intact, counted the other's restored answer, and found
too low a fence.

**Fix.** One rule for every validator: restored stake counts only while it and the waived stake together are at most a third. Waived stake always counts, since
the operators have accepted it as the faulty third. So the chosen validator's own height fence is right, and bounds its forgotten votes. The waiver is now a
mark in the signing log, which lasts until the chain has passed such a fence. A remote signer exports the mark, so a standby has it too.

| Option | Why it lost |
|---|---|
| Keep counting a waiver once heard | It does not cover a validator that starts later. |
| End it with a block that is dated after it | Safety would rest on clocks. |
| A new version of the waiver's file | Release 0.4.0 would not start on it, and neither a remote signer nor a standby has that file. The mark is a text in a record that 0.4.0 reads. |

**Cost.** Until the chosen validators have passed their fences, which takes a few blocks, an intact validator that starts may not count a restored peer. That
peer does not vote then either. An unreadable block log in that time is a final loss of the signing log.

**What remains.** A chosen validator or signer of release 0.4.0 states no waiver, so the runbook stops the other restored validators in that case.

**Tests.** `TestWaiverOutlastsTheBlocksThatALateValidatorSupplies` tries every number of late blocks, with and without a remote signer.
`TestRestoredStakeCountsOnlyIfItFitsBesideWaivedStake` and `TestWaiverLastsUntilALaterFenceIsApplied` have the rules.
