# Below a long gap, each pruning check read the stored blocks one by one

Case: `pruning-check-reads-every-block`. **Found by** an independent test of the core, by a model, on real processes.

**How it showed.** A validator that had returned by a snapshot read 375 KB per check, of 498 KB of segments. Without the gap it read 10 KB.

**Cause.** If the upper half of an interval was in a gap, the [search for pauses](wrong-clocks-prune-retained-blocks.md) split it at its lowest block,
and so advanced by one block per level.

**Fix.** It splits at the highest readable block below the middle, which is the edge of the gap.

**Test.** `TestSearchForPausesReadsFewBlocksBelowALongGap`: 8,004 file reads before, under 100 after.
