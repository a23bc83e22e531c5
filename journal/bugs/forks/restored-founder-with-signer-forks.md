# A founder with a remote signer still started a second chain

An independent test of the fixes for forks, by a model, found `restored-founder-with-signer-forks`.

**How it showed.** A sole founder and its signer were restored from before their first start. It signed another block 1, and settled a spent balance again.

**Cause.** The [check for an unused copy](restored-founder-forks.md) needs the genesis file, which a signer lacks. The validator skipped it, since its log follows the signer's.

**Fix.** The validator marks its own log restored if that is missing or an unused copy. If the signer's log turns out to be used, the mark ends, since
the signer then detects a copy itself. Otherwise the mark is synced as final, because catching up makes the signer's log used.

A setting in `signer.toml` was rejected: homes and backups of earlier releases would lack it, and every move of a new signer's home to its machine would need a command.

**Cost.** As without a signer: `accept-signing-loss --stall-height 0` once, if the validator's home was copied before its first start. The mark is the validator's, so a
standby that takes over during that catch-up does not have it.

**Test.** `TestFounderRestoredWithItsRemoteSignerWaitsForTheFirmsThatItAdmitted` and `TestCopiedHomeOfASoleFounderWithARemoteSignerStartsAfterTheNamedCommand`.
`TestKnownIssueFounderWithAQuorumForksAfterARollbackOfItsMachine` shows the rollback that no local check finds.
