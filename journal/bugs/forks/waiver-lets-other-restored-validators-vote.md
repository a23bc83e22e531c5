# `accept-signing-loss` on a quarter of the stake forked the chain

Suspected by a model in an independent reading of the runbook, and reproduced in the simulator.

Two of four validators were restored from copies, and had forgotten a block that a third, absent one held. The chain
stalled, as it should. After the waiver of one, both voted and committed another block, although the runbook allows a
third of the stake to be chosen.

**Cause.** Restored validators vote while the stake that is known to be restored is at most a third. The waiver made the
chosen log intact, so the other validator no longer counted it.

**Fix.** The chosen validator states in its rejoin answers the height through which its waiver applies (peer protocol 5). A restored
validator counts that stake as restored until that height is decided. Intact validators count as before, so the chosen stake still
ends the stall. A faulty peer gains nothing: it could already claim to be restored.

| Option | Why it lost |
|---|---|
| The chosen validator keeps answering that it is restored | Intact validators would not count its answer, and could not rejoin. |
| Count every peer that was ever restored | One that has rejoined normally would keep a later restored validator from voting. |
| Infer the waiver: a peer's log becomes intact without a further block | Built first, to avoid a new peer protocol. An independent test of it, by a model, found that a validator with a missing log sends no answer (case `lost-log-waiver-lets-restored-validator-vote`), so a second rule counted unanswered requests. Both kept their knowledge in memory, and a restored validator that started after the waiver still forked the chain. Both are deleted. |

**What remains.** Release 0.4.0 neither states nor counts a waiver, and a standby does not have its validator's. The runbook stops those processes.

An independent test of recovery, by a model, found a further case (`waiver-expires-during-catch-up`). A waiver ends at the stall height plus the pipeline depth plus 1. If a validator that was
down supplies blocks through exactly that height, the other restored validator no longer counts the waiver, and votes at heights whose votes both have forgotten. With more blocks the chosen one
finds its own forgotten vote, and reports a second process. To keep counting a waiver once heard would not cover a validator that starts later. A fix must end the waiver only with a block that was
decided after it, which its file cannot show. The runbook stops the restored validators that are not chosen, and `TestKnownIssueWaiverEndsWhenALateValidatorSuppliesBlocks` asserts the fork.

**Tests.** `TestWaiverLetsNoOtherRestoredValidatorVote`, whose cases "started later" fail with the inference, and
`TestOnlyARestoredValidatorCountsAWaiverOfAnUndecidedHeight`.
