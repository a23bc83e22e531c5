# `data verify` failed on intact directories

**Found by** an independent test of the operator's tools, by a model, as two leads. Both were reproduced on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `snapshot import` into an empty directory it exited with 2 | Only the first start creates a signing log | A missing `signing/` is no damage if the log ends at an installed snapshot | `TestImportIntoAnEmptyDirectoryIsNoDamage` |
| Of 12 concurrent runs on one read-only backup, 6 exited with 1 | Each took the exclusive lock of a validator | A reader takes a shared lock | `TestReadOnlyDirectoryExcludesOnlyWriters` |

A single run on a read-only mount worked, with and without `LOCK`. The import could have written a lost signing log instead, but a validator with
a remote signer treats a missing log differently from a lost one.

## The opposite error

The command also passed a backup without its first segments, since those look like pruned ones. The first guess was that no fix exists. The log now
records its first segment before each removal, at the cost of one small synced file per pruned 64 MB. A crash between the two leaves more segments
than recorded, which is no damage. Test: `TestMissingFirstSegmentsDifferFromPrunedOnes`.

A missing `signing/` right after a snapshot cannot be told from an import, so the report states the fact. The next start treats it as any lost log.

## A crash between two files

**Found by** the upgrade test, which kills every validator and then verifies its data. A segment change wrote the old segment's index and then created the
next segment. A kill between them left exactly the files that the loss of the last segment leaves, and the command called both damage.

`TestDataVerifyFindsNoDamageAtAnyCrashPoint` now verifies three images (kill, power loss, torn writes) of a simulated validator's disk between every kind of
consecutive disk operations: segment changes, pruning, the signing log's compaction, checkpoints, ID segments, epoch changes and a snapshot's installation.
Before the fix it failed at six points of each segment change. History segments are single atomic files, and their own power-loss test now checks them too.

| False alarm | Fix |
|---|---|
| The last segment has an index | The index is written after the next segment, so it proves that one existed. A start writes an index that a crash has omitted |
| `epochs-b` is missing after a crash in the first epoch change | A missing copy is an empty one, and is damage only if the log holds the change's commit. The check of file names is deleted |
| After a rollback to 0.3.0, which prunes without updating the record of the first segment (found by reading) | The record has a name that 0.3.0 removes at its start |

A record of the last segment was the other option. It costs two more syncs on the commit path at each segment change, and every cut of the log must update it.

**Limits.** If an earlier release sealed the last segment, a crash and a loss are the same files. The report then says so, and exits with 0 unless the signing log or
the ledger is ahead. A directory whose first start was killed before it created `blocks/` equals one that lost it, and is still reported.
