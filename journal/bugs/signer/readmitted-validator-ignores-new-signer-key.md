# A readmitted validator did not load its new key from its signer

Case: `readmitted-validator-ignores-new-signer-key`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** A firm was removed while its validator ran, and admitted with a key that its signer had gained since. It voted only after a manual restart.

**Cause.** A validator restarted only for a key that a known epoch names. A retired key [reads the changes](../operations/missed-key-change-needs-restart.md) through the one that retired it, and a removal names no next key.

**Fix.** If its latest known epoch lacks the firm and no peer is connected, it restarts for any new key. It then has no [session to lose](wrong-signer-key-restart-loses-peers.md).
Sending the later changes instead would let a stolen key follow the membership.

**Cost.** A removed validator or a candidate restarts once whenever its signer gains a key.

**Test.** `TestReadmittedValidatorLoadsItsNewKeyFromItsSigner`, on real processes.
