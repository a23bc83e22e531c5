# An epoch that started in an archive's gap hid every earlier block

Case: `archive-gap-hides-earlier-blocks`. **Found by** an independent test, by a model, on real processes.

**How it showed.** An archive was down for longer than its peers keep blocks, and an epoch started meanwhile. `index` and `watch` then
reported the blocks before the gap as pruned, although the archive served them.

**Cause.** Before it accepts a block of an ended epoch, a client reads the current epoch's first block from the same endpoint, as a bound on
the time. Go returned the refusal of that block as the refusal of the requested one. TypeScript failed the receipt.

**Options.** Ignoring the refusal would let a faulty validator with retired keys claim a gap, move the bound to the present, and reject a new payment.
The first block after the gap is its choice too. Asking other endpoints does not help, since nobody has the block.

**Fix.** After that refusal both clients accept a block that is at least the ID retention older than the latest verified one. Validators keep
blocks for at least that long, so every block before a gap that cannot be filled qualifies. For a younger block the error is not "pruned".

**Cost.** A faulty endpoint with a quorum of an ended epoch's keys can date a block between the end of that epoch and the start of the retention.
A client cannot tell it from an archive with a gap. A receipt is still compared with a second validator's block, if one has it.
After a vote lengthens the retention, the last blocks before such a gap are refused until they have that age.

**Tests.** `TestPrunedEpochStartAllowsOnlyBlocksOlderThanTheIDRetention`, `pruned_epoch_start.test.ts`, and for the cost
`TestKnownIssuePrunedEpochStartAllowsForgeryOlderThanTheIDRetention`.
