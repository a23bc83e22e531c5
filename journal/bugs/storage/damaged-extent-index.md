# One flipped bit in an extent hid all of its intact blocks

Case: `extent-index-never-rebuilt`.

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** An archive had backfilled 151 blocks, which its peers then pruned. After one bit of the extent's first byte was flipped, all
were unreadable. A zeroed or unreadable first page had the same effect.

**Cause.** Every read checked the version byte, which no checksum covers. And nothing searched an extent for a block whose location was damaged:
[the rebuild of an index](damage-keeps-blocks.md) and [the salvage of commits](flipped-bit-costs-a-frame.md) covered only segments.

**Fix.**

- A read ignores an extent's version. The location's height and checksum validate the block, and a later format changes the segments' version.
- If no peer supplies a damaged range, the salvage also searches the extents, by the chain ID in each header. It verifies each block by its
  certificate, its results and any stored parent and child, and stores it as a new extent. The damaged file is not rewritten, unless it held only that block.
- Pruning removed such a replacement before the larger extent that it repairs, whose blocks were then damaged again. It now keeps an extent that starts within a retained one.
- A location with a zeroed length and checksum gave a decoding error. It is now reported as damage of its file.

**Considered.** Rebuilding the locations from the bodies, as for a segment. The locations hold an extent's only checksums, so new ones would make a damaged
signature valid. Following the length prefixes from the first body would lose every block after a page that spans the last locations and that body.

**Cost.** One read of the affected extents per damaged range that no peer supplies, and one synced file per salvaged block. No format changes.
A damaged version byte is no longer reported, since it affects no read.

**Tests.** `TestDamagedExtentIndexCostsNoIntactBlockWithoutAnyPeer`, `TestDamagedVersionOfAnExtentCostsNoBlock`,
`TestPruningKeepsTheRepairedBlocksOfARetainedExtent` and `TestExtentEntryWithZeroLengthAndChecksumIsDamage`.
