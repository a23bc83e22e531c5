# A validator did not use a key that its signer had gained

Case: `signer-key-runbook-omits-restart`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** After the key was added and the signer restarted, as the runbook says, the validator still did not vote.

**Cause.** A validator read its signer's list of keys only at its start.

**First attempt.** The runbook got a restart of the validator. That left false the promise that it votes again by itself.

**Fix.** Each session's list is compared with the first. If it has gained the key that the validator set names, the validator restarts
within its process, as it does after temporary read errors. The peer identity, the API's certificates and the voter all take the keys at the start,
so one restart is simpler than three updates. [No other key](wrong-signer-key-restart-loses-peers.md) causes a restart.

**A regression.** At first a ready validator restarted for any new key. After a signer's start with a wrong key it then lost its peers, and
`TestValidatorWhoseSignerHasAWrongKeyNeverCountsAsVoting` failed in most runs.

**Cost.** Up to 5 s until the check. The restart closes the API's connections, and a standby may take over. A validator that is in service is not restarted.

**Test.** `TestValidatorVotesOnceItsSignerHasTheKeyThatTheValidatorSetNames`.
