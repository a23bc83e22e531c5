# One damaged frame deleted all later blocks, or all blocks

Cases: `archive-erased-by-one-bit`, `rebuild-cuts-at-repaired-block`, `segment-index-never-rebuilt`.

**Found by** an independent test of storage under disk faults, by a model, on real processes.

**How it showed.** One flipped bit in an archive's last segment made it delete every segment. A ledger rebuild deleted all segments after
a block that had been repaired long before. One flipped bit in an index hid its intact segment permanently.

**Cause.** A start scanned every segment that the ledger would replay, and cut the log at the first invalid frame. If the log then ended
below the ledger, it was discarded whole. Indexes were written only by that scan and by a rotation.

**Fix.**

- A start scans only the last segment. A replay reads through the indexes and the restored blocks, stops at a block that it cannot read, and
  a snapshot follows.
- At damage in the last segment, the start finds the later frames by their salt and their offset's checksum, and seals the segment with an
  empty index entry for each lost commit. Repair fetches those. The signing log is still marked lost, since the frame may have held a locked block.
- If the file header is damaged, the salt comes from the first frame or the end marker. Other offsets count
  [only if they agree](temporary-read-errors.md), since a memo could hold a frame with a salt of its own.
- A failed read rebuilds the segment's index, once per content of that index. Entries whose frame is damaged are kept from the old index.
- A damaged file of restored blocks is no longer removed at a start: its other blocks are readable.

**Limit.** In the last segment a commit has no checksum but its frame's, and accepting it unchecked could serve a wrong signature. So the
commits of a damaged frame come from peers, or are [verified one by one](flipped-bit-costs-a-frame.md).

**Cost.** Damage above the checkpoint now takes a snapshot, which reuses the local parts, where it took a download of the cut blocks.

**Tests.** `TestFlippedBitCostsOnlyTheBlocksOfItsFrame`, `TestPowerLossAtEveryWriteOfASalvageKeepsItsBlocksAndItsReport`,
`TestDamagedIndexIsRebuiltFromItsSegment`, `TestMissingSegmentCostsNoLaterOne` and `TestOpenKeepsTheReadableBlocksOfADamagedExtent`.
