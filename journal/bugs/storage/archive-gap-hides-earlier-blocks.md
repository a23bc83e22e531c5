# An epoch that started in an archive's gap hid every earlier block

Case: `archive-gap-hides-earlier-blocks`. **Found by** an independent test, by a model, on real processes.

**How it showed.** An archive was down for longer than its peers keep blocks, and an epoch started meanwhile. `index` and `watch` then
reported the blocks before the gap as pruned, although the archive served them.

**Cause.** Before it accepts a block of an ended epoch, a client reads the current epoch's first block from the same endpoint, as a bound on
the time. Go returned the refusal of that block as the refusal of the requested one. TypeScript failed the receipt.

**Options.** Ignoring the refusal would let a faulty validator with retired keys claim a gap, move the bound to the present, and reject a new payment.
The first block after the gap is its choice too. Asking other endpoints does not help, since nobody has the block.

**First fix, withdrawn.** After that refusal both clients accepted a block that was at least the ID retention older than the latest one. That was a new
bug: a faulty endpoint with a quorum of retired keys could claim a gap, and date a block anywhere from the end of their epoch to the start of the retention.
Before, it could date none after the current epoch's first block. That fix also missed [a damaged first block](damaged-epoch-start-hides-earlier-blocks.md).

**The time of the epoch change alone** is no bound either. The ending epoch certifies the change, so its keys can certify the same epoch again with a later time.

**Fix.** A time is reliable if an honest validator has signed it, and keys with over one third of the current stake include one. If the first block cannot be read,
both clients accept a commit in two cases.

- Such keys have signed the change to the current epoch, and the commit is no later. This covers all history up to the change, whatever keys were replaced before it.
- Such keys have signed the commit itself. This covers the blocks between the change and the start.

Retired keys add nothing to that stake. A validator that is still at the old height trusts them, so it counts
among the faulty third here. [Misstating an operation of their own time](../clients/ended-epoch-misstates-older-operation.md) is as possible for retired keys as before.

**Cost.** Without the first block, the bound holds while at most one third of the current stake is faulty, which is the fault model. With it, forging the bound takes over two thirds.

**What remains.** If the signers of that one change keep at most one third of the stake, as after replacing two of four keys at once, and its first block is lost, earlier
blocks with too few current signers are refused until another epoch starts. The error is not "pruned", and nothing is deleted. All of those signers can be retired or faulty, and the endpoint
chooses the end of the gap, so a forger can give the same evidence as the archive.

**Tests.** `TestMissingEpochStartHidesNoEarlierBlock`, `TestMissingEpochStartAllowsNoBlockAfterTheEndOfItsEpoch`, `pruned_epoch_start.test.ts`, and for what remains
`TestKnownIssueMissingEpochStartAfterManyKeyChangesHidesEarlierBlocks`.
