# Replayed votes of an abandoned branch stopped the kept one

Found by reading the code for [resolutions](resolved-fork-halts-chain-again.md), by a model, and shown in the simulator.

**How it showed.** After a resolution a member sent a certificate of the abandoned branch, at a height that the kept one had not reached.
A validator whose key was in it reported a second instance, and signed nothing until a restart.

**Cause.** A vote does not name its branch. With that symptom removed the test showed a second: the consensus machine kept the first commit
certificate of a height, and from then on fetched only that block. Sent to every validator, one certificate stalled the chain.

**Fix.** Only a block can show its branch.

- On a chain with a resolution, a commit certificate is set aside until its block is valid. The rounds go on, and another certificate may decide. Deciding
  later is always safe, and a divergence or a new fork still shows in the downloaded block.
- Through the resolution's last height and one pipeline above, an unknown vote of the own key counts only if its block is valid here, or is in a
  downloaded block's certificate. Ignoring all of them was rejected, since that hides a second instance.
- That last height is adopted only if more than one third of stake announces at least as much, so that one peer cannot widen the range.

Dropping every vote for a block that is not valid yet was rejected: votes often precede their block, so each height would wait for a retransmission.

**Cost.** A replay costs the round that it names. Within those heights a second instance is not recognized by its nil votes.

**Tests.** `TestReplayedVotesOfTheAbandonedBranchDoNotStopAValidatorFromSigning`. If the operators' `--through-height` was too low, a replay above it still
looks like a second instance: `TestKnownIssueReplayedVotesAboveTheThroughHeightStopAValidatorFromSigning`.

**A range without an end was tried.** The replay then stopped nobody. But on a chain with a resolution, a real second instance's nil prevote no longer stopped the
validator, as it does in `TestSecondInstanceOfAKeyStopsSigning`, so both would go on signing. That trades a stop for a double signature, permanently.

No check of the vote can do better. A nil vote signs the chain, the step, the height and the round, so that of the abandoned branch and that of a second instance
are the same bytes. Only the operators know where that branch ends, and repeating `resolve-fork` with that height ends the fault.
