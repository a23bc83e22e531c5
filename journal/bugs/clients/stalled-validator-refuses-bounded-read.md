# A stalled validator refused reads that named their own bound

Case `stalled-validator-refuses-bounded-read`. Found by an independent test, by a model, in release 0.4.0.

**Cause.** It tested its readiness before the request's minimum height or maximum staleness.

**Fix.** A stalled or cut-off validator serves a read whose bound its state meets. It still denies no ID. The first fix left out the latest block, from which a client takes the state's
age, so `--max-staleness` still failed on real processes.

**Test.** `TestCutOffValidatorServesItsHistoryButNotTheCurrentState`.
