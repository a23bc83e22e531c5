# A standby on an abandoned branch kept the signer after key changes

Case: `forked-standby-keeps-signer-after-key-changes`. The [earlier fix](forked-standby-keeps-signer.md) left it open.

**Found by** an independent test of the operators' tools, by a model, on real processes.

**How it showed.** After a resolved fork, two of four firms replaced their consensus keys. A standby with the abandoned branch then took over, reported an
unresolved fork, and kept the session. The chain needed its firm, and no block committed until an operator stopped it.

**Cause.** The standby authenticates peers by the keys of its own epoch. One peer's evidence stopped it, but one peer's resolution is too little stake to adopt,
and only an adopted resolution caused a failover.

**Fix.** A process that has stored no block since its start also asks for a failover if one peer follows a resolution at or below the height of its evidence.
It adopts nothing, and stays stopped.

**Considered.** One peer's resolution for every process: a faulty peer could then replace all validators that a new fork has stopped by standbys without the evidence.
The signer's applied height: it shows nothing while the abandoned branch is the longer one.

**Cost.** During an unresolved fork, a faulty peer can make a process that was stopped before its first block pass the signer on. The other process could equally
have obtained the signer at that start.

**Tests.** The "one peer" cases of `TestStandbyOnTheAbandonedBranchReturnsAUsableSigner`, which cut a link instead of changing keys and fail without the fix, and
`TestFalseResolutionOfOnePeerCausesNoFailoverOfAProcessThatHasStoredBlocks`.

**What remains.** A standby that already stores the evidence and authenticates no follower of the resolution sees an unresolved fork, and keeps the signer:
`TestKnownIssueStandbyWithForkEvidenceAndNoFollowerOfTheResolutionKeepsTheSigner`, which also cuts links instead of changing keys.
