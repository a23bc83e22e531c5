# A validator distrusted all peers after a fork that was resolved during an upgrade

An independent test of the fixes for forks, by a model, found `mixed-resolution-blocks-catch-up`.

**How it showed.** One firm ran this release's `resolve-fork`, and three ran the earlier one and then upgraded. The first stayed at height 0 while they committed.

**Cause.** It [ignores peers](resolved-fork-halts-chain-again.md) that do not announce its resolution, and they adopt none that at most a third of stake announces.

**Fix.** A peer that holds the kept block confirms that to the announcer, as does one that has pruned it and has the earlier release's resolution through that height.
A confirmation ends the distrust, and counts toward no adoption. Adopting the resolution instead would let one faulty member plant any number of them.

**Cost.** One read of a certificate per connection. A peer that has neither the block nor any record of the resolution cannot confirm, and must run `resolve-fork`.

**Test.** `TestValidatorCatchesUpFromPeersThatHaveNotRecordedItsResolution`. A related stop, of a validator that shares no block with any peer,
[was fixed later](resolve-fork-fails-after-pruning.md).
