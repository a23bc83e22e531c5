# A standby on an abandoned branch kept the signer

Case: `forked-standby-keeps-signer`.

**Found by** an independent test of the operators' tools, by a model, on real processes.

**How it showed.** After a resolved fork, a standby with the abandoned branch took over during its validator's restart, stopped, and kept the session.
The chain needed that firm, and no block committed until an operator stopped the standby. The runbook caused the same takeover, since it named no standby.

| Cause | Fix |
|---|---|
| A validator that a fork had stopped made no call to the signer, while the heartbeats kept its session. | On an abandoned or unconfirmed branch it asks for a failover every 10 s, and exits if a process waits. |
| Before it learned of the resolution, the standby could report its applied height. From a longer branch, that raised the signer's floor above the kept tip, so the failover alone left the simulated chain stalled. | A process reports a height only once peers have answered its rejoin request, or its tip has advanced. Followers of a resolution do not answer a process on the abandoned branch. |

The runbook now names standbys, and says to stop the signer before its `data/` is renamed.

**Considered.** A failover for every fork: before the resolution, standbys without the evidence would replace all stopped validators at once, and continue a branch.
A failover without delay: two abandoned machines would take turns too fast for `diagnose`, and an unconfirmed branch needs time for a peer's answer.

**Cost.** Until its data is renamed, each takeover by such a standby costs its firm about 12 s of votes. Two such machines take turns.

**Tests.** `TestStandbyOnTheAbandonedBranchReturnsAUsableSigner`, which fails without either fix, and `TestUnresolvedForkCausesNoFailover`.
