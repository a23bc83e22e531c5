# A snapshot passed blocks whose certificates only its origin knew

Case: `snapshot-loses-decided-blocks`.

**Found by** an independent test of catch-up under partitions, by a model, on real processes.

**How it showed.** One validator alone decided two heights and served them to clients. A returning validator installed its snapshot, and the
first one died. The other two had stored those blocks, but could only follow by the same snapshot, so no validator served them.

**Cause.** A snapshot carried only the certificate of its own height. Its receiver could no longer vote at the heights below, so the others
could neither download a certificate for them nor form a new one.

**Fix.** The download includes the last blocks with their certificates and results, as many as the pipeline depth. Those suffice: the signers of
a height had synced the certificate of the height that is the pipeline depth below it. The receiver verifies them as the snapshot's ancestors,
stores them before it skips, and serves them to the others. They are requested like a part, by the hash of the snapshot's block, so a peer of an
earlier release answers with an empty chunk and no negotiation is needed.

**Failed attempts.** Committing the stored blocks on the strength of the snapshot's headers does not work: a client needs each block's own
certificate. Backfill right after the installation is a race with the origin's failure. A first version asked for the part's length first, and that
extra round trip kept `TestDownloadCompletesWhenEveryChunkTakesLongerThanTheFirstTimeout` from completing; the first chunk now holds the length.

**Limit.** An origin that is faulty or of an earlier release [may send no blocks](snapshot-file-lacks-last-blocks.md). Refusing such a snapshot would
stall a chain whose only copy of its last height is that snapshot. The receiver then fetches them by backfill while any peer has them
(`TestKnownIssueSnapshotWithoutItsLastBlocksLeavesThemOnItsOriginOnly`).

**Cost.** Eight more blocks per snapshot by default. At most 32 MiB are sent, which holds eight full blocks of the default size.

**Tests.** `TestBlocksThatOnlyTheOriginOfASnapshotHasDecidedSurviveIt` in the simulator, `TestDownloadStoresTheLastBlocksOfAnHonestOriginOnly`,
and `TestBackfillStartsFromTheCertificateOfASnapshotThatNoBlockFollows`.
