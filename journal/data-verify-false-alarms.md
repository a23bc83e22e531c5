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
