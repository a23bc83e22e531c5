# A snapshot file lacked the blocks that only its origin may have

**Found by** the developer of [the fix for downloads](snapshot-loses-decided-blocks.md), a model, as its limit.

**Cause.** A download includes the last blocks with their certificates, but a file did not, so an import passed those heights without them.

**Fix.** Version 2 of the file holds them after the offers, verified by the same code. Version 1 still opens.

**A neighbour.** The last blocks of a file or a download could close a short gap above a block of another branch, which hid the fork. They are now
stored only if they continue the stored blocks (`TestLastBlocksOfAnotherBranchCloseNoGap`).

**Cost.** Up to 32 MiB more per file. Earlier releases refuse version 2.

**Test.** `TestImportStoresTheLastBlocksOfTheFile`; `TestEveryByteOfAFileIsVerified` covers the new bytes.

**Limit.** An origin that is faulty or of an earlier release may send no blocks and then stop
(`TestKnownIssueSnapshotWithoutItsLastBlocksLeavesThemOnItsOriginOnly`). The receiver cannot compute certificates that it was never sent, so it can only refuse the snapshot.
That was tried: the receiver then never catches up from such an origin, and `TestChainResumesWhenOnlyASnapshotHoldsTheLastDecidedHeight` fails.
