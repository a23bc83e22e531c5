# Lookups that ran in series

[promise-audit.md](../../decisions/testing/promise-audit.md) named this cost, and a review of the documents against the promises, by a model, listed it as a bug.

**How it showed.** In a unit test, a block of 1,024 preconditions on old IDs opened 1,024 files on the executing thread, one after another. Returns and the legs of groups
did the same. It was not reproduced on real processes, nor timed with a cold cache.

**Cause.** Only the operations' own IDs were looked up before a block, in parallel. Every other key was read when its operation executed.

**Fix.** The keys of preconditions, answers, returns and legs are looked up before the block too. No result changes.

**What remains.** Reads overlap only as far as the validator has cores, for these keys as for repeated IDs. The records of a group's parties and of a cancel are still read in turn.

**Cost.** Those keys are hashed twice.

**Test.** `TestPreconditionsReturnsAndLegsReadOldRecordsInParallel`.
