# Clocks that stayed wrong together pruned the retained blocks

**Found by** the developer of [the first fix](clock-jump-prunes-history.md), a model, as its limit.

**How it showed.** With all clocks two hours ahead for two pruning checks, validators deleted blocks that were seconds old, under a retention of one hour.

**Cause.** A block's age came only from the block time and the local clock, and both were wrong.

**Fix.** A running chain has a block every two seconds, so a step of the clocks stays visible in the log as a pause between consecutive blocks. A pause
of more than 10 minutes and a sixteenth of the retention adds no age. A real stall looks the same, but has added no block, so the log holds no more
than the retention's worth. The pauses are found by bisection at each check, so a restart forgets none.

**Failed attempt.** A first version ignored a pause that ends after the local clock. It pruned everything if that clock had made a smaller step than the chain.

**Backfill** (`backfill-ignores-clock-step`, found by an independent test of the core, by a model, on real processes) still stopped at the step, so each
replaced disk lost a copy. Where a descent would end, it now applies the same pauses, once per height
(`TestBackfillCoversWhatAPauseAddsToTheRetentionPeriod`).

**Smaller steps** still pruned that much early, up to 10.5 hours with the default retention. A review of the known issues, by a model, noted that the argument below
does not cover one step. The threshold is now a 256th of the retention, and at least 10 minutes, and blocks are kept for one threshold longer. So a step is either found or within
that margin (`TestStepOfAllClocksOfAnySizePrunesNoRetainedBlock`; not run on real processes). A margin alone would have cost 6% of the disk, and a lower threshold alone only moves the limit.

**Clocks that run fast together** write the same log as right ones on a chain with fewer blocks, and we wrongly concluded that no fix is possible.
The argument considered only the log. The machine also has `CLOCK_MONOTONIC_RAW`, which no time source adjusts. `internal/storage/ageclock` stores up to 1,024
pairs of both clocks, and a block is pruned only once it is old on both. With 100 steps of a minute, 61 retained blocks were pruned, and now none is
(`TestClocksThatRunFastTogetherPruneNoRetainedBlock`; fast clocks were not run on real processes). Counting downtime as zero was rejected: after three days
off, or after an upgrade, a validator would keep 10 or 14 days of blocks on a disk sized for 7.

**Limit.** What the wall clock gains while a validator is stopped, or before its first sample, still counts as age on that validator. A retention of under 10 minutes has no margin, which would multiply its disk use.

**Cost.** Up to about 512 block reads per check, in the background, and 40 minutes of further blocks with the default retention. After a long stall, blocks stay for that much longer.

**Tests.** `TestClocksThatStayWrongTogetherPruneNoRetainedBlock` in the simulator, and `TestOnlyPausesWithinTheRetentionExtendIt`.
