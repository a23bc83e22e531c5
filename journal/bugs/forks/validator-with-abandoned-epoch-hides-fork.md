# A validator with an abandoned epoch change neither rejoins nor reports the fork

Case: `validator-with-abandoned-epoch-hides-fork`. **Open.** No regression: [an earlier fix](rejoined-archive-halts-chain.md) covers only archives.

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** A validator that was no archive returned after a resolution. It lacked the fork's height, its blocks had expired, and it stored an abandoned `set_stake`.
After 45 s it did not sign and reported no fork, and `diagnose` said "catching up", in 2 of 2 runs. Without the epoch change it signed.

**Cause** (by reading). `StartSnapshotWait` clears `unknownBranch` before any offer is verified, and has no timeout. The syncer verifies offers from the abandoned epochs, and so accepts none.

**No fix was tried.** It was found after the code freeze, when no independent test could have checked a change. A candidate is to report the fork until an offer is verified.

**Mitigation.** The runbook names the symptom and the step: rename `data/`. In the simulator the others keep committing, and the validator signs again from an empty disk.

**Tests.** `TestKnownIssueValidatorWithAnAbandonedEpochNeitherRejoinsNorReportsTheFork`. `TestValidatorWithExpiredAbandonedBlocksAndNoEpochChangeRejoins` is the control.
