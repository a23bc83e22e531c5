# A stalled validator refused reads that named their own bound

Case `stalled-validator-refuses-bounded-read`. Found by an independent test, by a model, in release 0.4.0.

**Cause.** It tested its readiness before the request's minimum height or maximum staleness.

**Fix.** A stalled or cut-off validator serves a read whose bound its state meets. It still denies no ID. The first fix left out the latest block, from which a client takes the state's
age, so `--max-staleness` still failed on real processes.

That fix also admitted any node whose disk was behind, so a validator with slow syncs served old balances while it caught
up after a lost disk (case `slow-disk-serves-old-state-during-catch-up`, found by an independent test, by a model). A slow
disk now admits a read only on a validator that has caught up since its start, and never on an observer.

**Tests.** `TestCutOffValidatorServesItsHistoryButNotTheCurrentState` and
`TestValidatorWithASlowDiskServesNoReadDuringItsFirstCatchUp`.
