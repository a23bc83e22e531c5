# A validator of an earlier release was ready on the abandoned branch

Case: `old-validator-revives-abandoned-branch`.

**Found by** a review of [an earlier fix](archive-revives-abandoned-branch.md), by a model.

**How it showed.** A validator of 84036ec had imported a snapshot of height 250 of the abandoned branch. The kept branch was at height 77. The validator reported ready.

**Cause.** That release knows no resolutions, and finds a fork only at a height that both branches have stored.

**Fix.** A ready validator requests the snapshot offer of such a peer, and decodes one answer per connection. If its header is higher than the local tip but not newer, it is of another branch,
since block times increase. The validator then sends the evidence that it has kept in `forks/`, which stops the peer. The header needs no verification: a false one stops only its sender.

**Rejected.** Evidence for every earlier release would stop those on the kept branch, which the quorum may need. A higher claimed tip proves nothing, since the local validator
may be behind. A request for the tip's block fails after an import, which in that release stores no recent blocks.

**Still open.** The released program cannot be changed, and only evidence stops it. It is not stopped before the kept branch reaches its height if no ready validator has stored any:
`TestKnownIssueEarlierReleaseAboveTheKeptTipIsNotStoppedWithoutStoredEvidence`. By reading, the same holds if it accepts no evidence under protocol 1, or offers a large manifest by reference.

**Cost.** One offer per connection to such a peer. As after any detection, the stopped validator passes the evidence on, which stops other validators of earlier releases until they are upgraded.

**Tests.** `TestEarlierReleaseAboveTheKeptTipIsStopped` and `TestEarlierReleaseOnTheKeptBranchGetsNoEvidence`. On real processes the case's validator of 84036ec now reports the fork and is not ready.
