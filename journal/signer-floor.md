# The signer's floor kept a key from voting where the chain needed it

Cases: `standby-lacks-last-block` and `accept-loss-any-height`.

**Found by** independent tests of failovers and of the operator's tools, by a model, on real processes.

**How it showed.** A validator alone decided a height and was killed. Its standby said "the remote signer signs only above
height 239", and the others waited there for its precommit. A mistyped height in `signer accept-loss` had the same effect, and
the command refused a correction.

**Cause.** One number was both the validator's applied height and the limit of the log's records, and it could only rise.

**Fix.** The signer keeps the records of the last 8 applied heights, the deepest pipeline, and stores the applied height
beside the floor. The standby votes there as after a restart, but still answers no client below the applied height. Only
repeating logged votes would not do: a validator can decide a height without having precommitted. `accept-loss` stores its
height as the fence and drops no record, so a repeat can replace it until the validator has applied it.

**Cost.** A new record kind in the signer's log, which earlier releases cannot read, and version 3 of the signer's protocol.
Earlier validators get the applied height as the floor.

**Tests.** `TestStandbyVotesAtHeightsThatOnlyTheReplacedMachineHasDecided`,
`TestStandbyGetsTheVotesOfTheLastAppliedHeightsOnlyWithProtocol3` and
`TestAcceptedLossCanBeCorrectedUntilTheValidatorHasAppliedItsHeight`. The simulator's operator no longer returns to a machine for
a decided block that a running one is locked on. Without that operator for any decided block, random seeds stalled: so many firms had
failed over at once that no running machine had the block. It also stays for chain protocol 1, whose rejoin answers cannot
express a precommit two heights above the standby's.

## Still open

- **A lock without its block** ([permanent stalls](permanent-stalls.md)). Releasing the lock is unsafe, and the block is on
  no running machine. The signer would have to store every locked block, which was not attempted.
  `TestKnownIssueLockWithoutItsBlockStallsTheChainIfEveryPrevoterFailsOver` shows it.
- **A false applied height** from a compromised validator. A limit on each step only slows the intruder, so the signer would
  have to verify certificates and epochs, which was not attempted. `TestKnownIssueFalseAppliedHeightRaisesTheFloor` shows it.
