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

**A lost log.** Case `lost-log-waiver-lets-restored-validator-vote`, found by an independent test of that fix, by a model:
a validator with a missing log sends no answer, so its first one after the waiver looked intact. A peer now counts too if
it reported no fence, left two requests of a stall unanswered, and answers after a reconnection. The cost is that a peer
which restarts with its recovered log counts as well, until the restored validator restarts or the chain resumes.

**What remains.** The knowledge is in memory. A restored validator that starts after the waiver, or has not seen the
loss, cannot tell. The runbook therefore stops those that are not chosen, which needs no such knowledge.

**Tests.** `TestWaiverOfOneRestoredValidatorLetsNoOtherVote`, `TestWaiverOfALostLogLetsNoRestoredValidatorVote`,
`TestRestoredValidatorCountsAPeerThatAnswersOnlyAfterARestartInAStall` and
`TestKnownIssueRestoredValidatorThatRestartsAfterAWaiverVotes`.
