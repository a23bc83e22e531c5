# A start deleted files that it had merely failed to read

Cases: `read-error-erases-last-segment`, `read-error-erases-ledger`, `unsynced-marker-discards-segment`.

**Found by** an independent test of the storage fixes, by a model, on real processes. The first two were caused by
[the fix that made a read error damage](storage-recovery.md).

**How it showed.** One start during temporary `EIO` replaced an archive's intact last segment with an empty one. The same fault on all
validators deleted a part of each checkpoint, and so the balances. A segment without its first sector and its end marker was replaced too.

**Cause.** Recovery treated "not read" like "read and wrong", and then freed the file's name by deleting the file.

**Fix.**

- A last segment without a salvageable commit is renamed to `HEIGHT.N.retained`. One that is sealed with unreadable pages gets the marker
  `HEIGHT.partial`. Each start salvages both kinds again. It appends the commits that continue the log, stores lower missing ones as
  extents, and stops at a block that differs from the stored one. The file or marker is removed only after a complete pass.
- An unreadable ledger part, ID segments included, is renamed. A start renames it back if it is readable and has no replacement. The next
  checkpoint or snapshot download removes it.
- If no copy of the epoch changes is valid and one is unreadable, the start fails, and names the step for a permanent error. Going on would
  discard the checkpoint.
- An index is not rebuilt from a segment of which nothing was readable.
- Without header, first frame and marker, the salt is that of the valid frames that lie in no other frame, if they all agree. Otherwise the
  file is retained.

**Considered.** Failing the start at any read error in the last segment: a bad sector would again keep the validator down. Choosing the salt
that covers the most bytes: a large imitation in the damaged frame could outweigh a short segment.

**Limits.** Retained blocks return at the next start, which the validator makes by itself only
[while its signing log is lost](../signer/read-error-loses-signing-log.md); otherwise peers supply them. An imitated frame would be accepted if no real frame or marker of its segment were valid.

**Cost.** A segment with a permanent bad sector is read again at each start. A retained file that never becomes readable stays on disk. Earlier
releases ignore the new files.

**Tests.** `TestTemporaryReadErrorCostsNoBlockOfTheLastSegment`, `TestTemporaryReadErrorCostsNoLedgerFile`,
`TestTemporaryReadErrorCostsNoEpochChangeAndNoIndex`, `TestRetainedSegmentOfAnotherBranchIsNotAppended`,
`TestLostFirstSectorAndEndMarkerCostOnlyTheFirstBlock` and `TestImitatedFrameWithAnotherSaltIsNotSalvaged`.
