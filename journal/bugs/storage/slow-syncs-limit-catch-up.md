# A validator with slow syncs never caught up

**Found by** an independent test of the validators, by a model, with tiny segments. It also showed with the default settings.

**How it showed.** Four validators on one machine committed 90 blocks a second. One, whose syncs took 300 ms, restarted and executed 45 a second, so it fell further behind.

**Cause.** At most 16 downloaded blocks could wait for the disk, which bounds their memory, but also the blocks per sync.

**Fix.** Up to 48 may wait while their batches have less than 4 MiB. Consensus already lets 64 wait. A validator still falls behind if the chain commits more than
48 blocks, or 16 large ones, during one of its syncs.

**Tests.** `TestCatchUpStopsWhileTooManyBlocksWaitForTheDisk` and `TestFewerLargeBlocksWaitForTheDisk` in `internal/validator/commitlog`.
