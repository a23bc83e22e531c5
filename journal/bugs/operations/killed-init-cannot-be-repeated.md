# A killed `init` could not be repeated

**Found by** an independent test that killed commands at single system calls, by a model.

**How it showed.** `signer init` said that the home "already has a remote signer", and the key stayed on the validator.
`init firm` failed for a missing or empty key file.

**Cause.** Each command took its first write for proof of completion, and key files were written in place.

**Fix.** Key files are renamed into place. A new home gets `config.toml` last; until then `config.toml.pending` shows that its
key has never signed, and a repeat starts anew. `signer init` marks the signer's home until the validator is switched. A repeat
rebuilds a marked home whose keys the validator still has, or deletes the validator's keys that the signer's home has too.

**Cost.** None.

**Tests.** `operator/interrupted_init_test.go`.
