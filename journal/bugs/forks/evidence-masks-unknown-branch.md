# A validator on an unknown branch announced the resolution once it had evidence

Cases: `masked-unknown-branch-revives-abandoned-ledger` and `masked-unknown-branch-halts-chain`.

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** An honest validator on the abandoned branch lacked the fork's height, and was down during the resolution. When it started, all others stopped with a new fork. In
the other case it confirmed the branch of a second such validator, which served abandoned balances, and whose snapshot the network installed.

**Cause.** Witnesses made it record evidence above the resolution's height. `GetSummary` prefers evidence to `unknownBranch`, and `ListFollowed` read only that summary. So it announced
the resolution, and its peers trusted its tip and its evidence.

**Fix.** `ListFollowed` also tests `unknownBranch` itself.

**Rejected.** `GetSummary` could prefer `unknownBranch`. That would hide the evidence of a new fork from the status, and `CanLeaveUnknownBranch` relies on the present order.

**Cost.** None.

**Test.** `TestEvidenceAboveAnUnknownBranchDoesNotMakeItsHolderAFollower`.
