# A validator with slow syncs never caught up

**Found by** an independent test of the validators, by a model, with tiny segments. It also showed with the default settings.

**How it showed.** Four validators on one machine committed 90 blocks a second. One, whose syncs took 300 ms, restarted and executed 45 a second, so it fell further behind.

**Cause.** At most 16 downloaded blocks could wait for the disk, which bounds their memory, but also the blocks per sync.

**Fix.** Up to 64 may wait, as in consensus, while their batches have less than 4 MiB. It then executed 120 blocks a second, and was ready after 40 s. A first version with 48
only kept pace (single runs). A block can wait for two syncs, so a validator still falls behind if the chain commits more than
about 32 blocks, or 8 large ones, during one of its syncs.

**Tests.** `TestCatchUpStopsWhileTooManyBlocksWaitForTheDisk` and `TestFewerLargeBlocksWaitForTheDisk` in `internal/validator/commitlog`.
