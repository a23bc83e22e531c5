# `safe-to-stop` said yes for a standby that a stalled chain needed

Case: `standby-safe-to-stop-during-hang`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** The active machine's syncs hung. 2 s later the command allowed the stop of its standby, and the chain stayed stalled.

**Cause.** The command observed for 5.5 s, which covers only a silent holder. One with a hung disk keeps the session for 10 s, and one that lacks a block for up to 20 s.

**Fix.** `MaxTakeoverTime` includes `MaxFailoverDelay`, the longest of those periods.

**Cost.** A yes for a standby takes 25.5 s. As for a validator, it cannot cover a failure that begins during or after the observation.

**Test.** `TestValidatorWithAHungDiskPassesTheSignerToItsStandby`.
