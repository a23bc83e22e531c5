# A crash after a snapshot left the blocks of an unknown branch

**Found by** an independent test, by a model, as an unconfirmed lead. The simulator reproduced it.

**How it showed.** A validator that cannot learn its branch takes a snapshot, and then prunes its old blocks, which may be abandoned ones. Killed between
the two steps, it kept them. Once a peer had confirmed the snapshot's branch, it would serve them until ordinary pruning.

**Cause.** Only memory held the height through which the blocks were unverified.

**Fix.** The file `forks/HEIGHT.unverified` exists during the wait. A start that finds it prunes through that height if a snapshot lies above, and removes it.

**Considered.** Pruning first: the log cannot drop its last commit, and a peer may yet confirm the branch after a restart. Pruning below any gap once a
peer confirms the tip: that would delete retained blocks after an ordinary snapshot.

**Cost.** One synced file per such wait. Earlier releases ignore it.

**Test.** `TestCrashDuringASnapshotWaitLeavesNoBlockOfTheUnknownBranch`.
