# `safe-to-stop` said yes just before the validator became necessary

Case: `safe-to-stop-ignores-next-epoch`.

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** The command said yes shortly before a `remove_firm` or an activation took effect, and the chain stalled there.

**Cause.** The verdict counted only the current epoch, and validators that would exit at the activation as voting.

**Fix.**

- The verdict is no from the block that announces an epoch until that epoch starts, and the 12 observed blocks begin again in each epoch.
- While a version is scheduled, validators that lack it do not count, unless the caller is one of them or the rest are no quorum anyway.
- A removed validator gets no unconditional yes once a block has readmitted it.

**Considered.** Computing the next epoch's quorum: nobody knows whether a new member, or a validator with a new key, will vote. Counting an
activation only within some time: the block rate varies by a factor of 200 with the load, and the duration of the stop is unknown. The refusal
names the height instead.

**Cost.** Without `--wait`, a no for `pipeline_depth` blocks after each change of the epoch, also a harmless one. A running validator of an earlier
release does not report an announced epoch, so the command sees one only when it starts. A change that commits after the yes cannot be foreseen.

**Tests.** `TestStopIsNotSafeBetweenARemovalAndItsEpoch` in `internal/operator`; `TestStopIsNotSafeWhileAnEpochIsAboutToStart`,
`TestStopVerdictCountsNoValidatorThatExitsAtAScheduledActivation` and `TestStopVerdictRefusesARemovedValidatorWhetherOrNotItKnowsOfAReadmission`.
