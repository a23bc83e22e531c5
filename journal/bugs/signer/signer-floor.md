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

**Cost.** [A file](signer-cannot-return-to-previous-release.md) beside the signer's log, and version 3 of the signer's protocol.
Earlier validators get the applied height as the floor.

**Tests.** `TestStandbyVotesAtHeightsThatOnlyTheReplacedMachineHasDecided`,
`TestStandbyGetsTheVotesOfTheLastAppliedHeightsOnlyWithProtocol3` and
`TestAcceptedLossCanBeCorrectedUntilTheValidatorHasAppliedItsHeight`.

## The only copy of a block

With the lower floor I removed the simulator's operator, who restarted a standby that lacked a block. Random seeds then stalled:
so many firms had failed over at once that no running machine had the block. A lock without its block
([permanent stalls](../../decisions/consensus/permanent-stalls.md)) is the same situation. Now the process does what the operator did. After 10 s without
progress and without such a block it asks the signer for a failover, and exits if another process waits.
[Later fixes](failover-stalls.md) cover earlier signers and slow sources.

**Cost.** The stall lasts 10 s, or 20 s if a peer claims the block. If both machines lack it, they alternate until one finds a source.

**Tests.** `TestStandbysWithoutBlocksReturnTheSignersToTheReplacedMachines`, `TestStandbyWithoutItsLockedBlockReturnsTheSigner` and
`TestRequestForAFailoverEndsTheSessionOnlyIfAStandbyWaits`.

## Still open

- **A locked block whose every copy is lost** with the replaced machines: no rule of consensus can fix it. Of four firms one is down, one is locked, and two
  have precommitted nil. They see the same if one of those two is dishonest, and has sent a precommit for the block to the fourth firm, which added its own,
  decided and answered a client. That run is within the fault limit, and any other block would fork it. Only a copy of the block helps. The commit "remotesigner: keep a copy of each voted
  block that stays undecided" (86e3c136) stored such a block in the signer after a second, off the path of the votes, and a standby loaded it. That cut one simulated failover from 10.4 to 1.3 s, but
  did not end this stall. The wrong guess was that only the locked block is lost. The same machines had the only running copies of the last decided blocks, and the standbys stalled on the lock of the
  first of those, 7 heights lower. An empty standby lacks the whole chain. So the signer would need a second block log, and the next commit removes the attempt. `TestKnownIssueLockWithoutItsBlockStallsTheChainIfEveryPrevoterIsLost` shows it.
- **A false applied height** from a compromised validator. A limit on each step only slows the intruder. So does dropping only the heights at which the signer
  has signed, since the intruder can have any height signed, and the log must stay bounded. The signer would have to verify certificates and epochs,
  for which it lacks the genesis file. `TestKnownIssueFalseAppliedHeightRaisesTheFloor` shows it. Both simpler rules were built, and failed. With steps of 256
  heights, a client raised the floor to 7.9 million in one second. Limited to signed heights, it needed two requests to reach 2^40, although that
  test no longer showed the bug. Verification was not built: it needs a new protocol, and an intruder could use that of earlier releases while they are supported. A signer must serve release 0.4.0, to which a validator may return. Even with
  verification, an intruder could sign nil in the last round of the next 256 heights, so the runbook would still have to replace the signer's log.
