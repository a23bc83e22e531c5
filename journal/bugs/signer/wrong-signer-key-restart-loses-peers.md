# A validator restarted with its signer's wrong key and lost its peers

Case: `wrong-signer-key-restart-loses-peers`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** The signer had only a wrong key. After the peers had been silent for 15 s, the validator no longer followed the chain.

**Cause.** A regression of [the automatic restart](signer-key-runbook-omits-restart.md). A validator that was not ready restarted for any new key, in case it had missed
the change of its own. The restart discarded the identity that the peers accept.

**Fix.** It restarts only for the key that its own epoch names, whether or not it is ready.

**Cost.** A validator that has not loaded its next key, and has also missed the block that activates it, needed a restart by its operator, until [it could ask for that change](../operations/missed-key-change-needs-restart.md).

**Test.** `TestValidatorWhoseSignerHasAWrongKeyFollowsTheChainAfterALossOfItsPeers`.
