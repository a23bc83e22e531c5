# `accept-signing-loss` on a quarter of the stake forked the chain

Suspected by a model in an independent reading of the runbook, and reproduced in the simulator.

Two of four validators were restored from copies, and had forgotten a block that a third, absent one held. The chain
stalled, as it should. After the waiver of one, both voted and committed another block, although the runbook allows a
third of the stake to be chosen.

**Cause.** Restored validators vote while the stake that is known to be restored is at most a third. The waiver made the
chosen log intact, so the other validator no longer counted it.

**Fix.** A restored validator keeps counting a peer whose log has become intact without a further block, until the
heights that were in flight are decided. Intact validators count as before, so the chosen stake still ends the stall.

| Option | Why it lost |
|---|---|
| The chosen validator keeps answering that it is restored | Intact validators would not count its answer, and could not rejoin. |
| A third state in the answer | It needs a new peer protocol. It would also close the gap below. |
| Count every peer that was ever restored | One that has rejoined normally would keep a later restored validator from voting. |

**What remains.** The knowledge is in memory. A restored validator that starts after the waiver cannot tell, so the
runbook counts it as chosen.

**Tests.** `TestWaiverOfOneRestoredValidatorLetsNoOtherVote`, and
`TestKnownIssueRestoredValidatorThatRestartsAfterAWaiverVotes`.
