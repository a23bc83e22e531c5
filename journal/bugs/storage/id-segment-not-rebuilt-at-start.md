# A truncated ID segment is not rebuilt at the start

Case `id-segment-not-rebuilt-at-start`. **Found by** an independent test of the rebuilding of ID records, by a model. Release 0.4.0 has it too. **Open.**

**How it shows.** One segment is truncated on all validators, and a lookup reads a lost record before the scan does. No block commits again, although the blocks are intact.
A damaged run file beside a damaged segment, on all validators, also stalled in 2 of 3 runs, until a manual restart.

**Cause.** `correctDamagedSegments` runs before the checkpoint is read, so it lacks the segment's size, to which `MergeCopy` pads the file. No fix was tried.

**Test.** `TestKnownIssueTruncatedSegmentIsNotRebuiltAtTheStart`.
