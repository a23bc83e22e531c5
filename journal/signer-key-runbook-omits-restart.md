# The runbook for a signer without the key omitted the validator's restart

Case: `signer-key-runbook-omits-restart`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** After the key was added and the signer restarted, the validator still did not vote.

**Cause.** A validator reads its signer's list of keys only at its start.

**Fix.** The runbook has that restart, with which the finder's control voted after 2 s. No test covers this row.
