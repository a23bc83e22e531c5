# An archive that takes a snapshot before it adopts a resolution stops every validator

Case: `archive-snapshot-before-adoption-halts-chain`. **Open.** No regression: [an earlier fix](rejoined-archive-halts-chain.md) is incomplete, and wrongly assumed that only `snapshot import` still leads here.

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** An archive lacked the fork's height, had abandoned blocks above `--through-height`, and was down during the resolution. It returned while its only peer had 4% of stake,
installed a snapshot, and later signed. Another validator restarted with a kept tip at one of the abandoned heights. All five reported a new fork, and a transfer failed, in 3 of 3 runs.
With more than a third of stake running at its return, only the archive stopped.

**Cause** (by reading). Adoption needs more than one third of stake, a snapshot only one peer. The snapshot precedes `CheckBranch`, a peer confirms the new ledger, and the abandoned blocks stay
as unlinked ones. `HandleTip` sends one as a `ConflictingCommit`, which above `--through-height` proves a new fork.

**No fix was tried.** It was found after the code freeze, when no independent test could have checked a change. A candidate is to withhold unlinked blocks from peers in every message handler.

**Mitigation.** The runbook said that a validator that was down needs no step. It now requires `resolve-fork` on an archive before its start; the archive then stops alone.
A `--through-height` that covers the archive's blocks also avoids the halt. Each ran once on real processes.

**Tests.** `TestKnownIssueArchiveSnapshotBeforeAdoptionStopsEveryValidator`. `TestArchiveWithAResolutionBeforeItsStartStopsAlone` differs only in the runbook's step.
