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

That rule ended the waiver at a height, which was [too early](waiver-expires-during-catch-up.md).

**Tests.** `TestWaiverLetsNoOtherRestoredValidatorVote`, whose cases "started later" fail with the inference.
