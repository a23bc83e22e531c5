# A revoked key read the firm's history while its validator rebuilt the ledger

Case: `revoked-key-reads-history`, found by an independent test, by a model.

After a lost disk the validator had its history from a backup and its ledger at genesis. It admitted a genesis key that
the firm had long replaced, and served it segments until the snapshot was installed.

**Cause.** Segments are immutable, so the call skipped the check of readiness. That check is also what makes the keys current.

**Fix.** The call is admitted like a read of a block: by a validator that is ready, or that has caught up and is stalled or
cut off. Refusing only the segments above the ledger's height lost, since the key would still read all earlier ones.

**Cost.** A validator serves no history while it catches up.

**Test.** `TestHistoryIsServedOnlyByAValidatorThatHasCaughtUp`.
