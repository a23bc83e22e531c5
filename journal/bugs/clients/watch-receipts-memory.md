# One block of groups ended `watch --receipts`

Case: `watch-receipts-memory`, found by an independent test of `watch`, by a model.

Eight groups of 1,000 legs in one block exhausted 2 GiB, at every restart. The receipt of each leg has its whole group, and `watch` buffered a block's
lines for one write. It now writes whenever 4 MiB of whole lines are ready; a file already resumed from any line. `history --receipts` had the
same growth, and now ends a page after 32 MiB of receipts.

The output itself is as large as before, about 250 MB for a full group, since a receipt must prove its leg alone.

Tests: `TestLinesOfALargeBlockAreWrittenInBoundedParts` in `internal/backoffice/watch`, and `TestPageOfLargeReceiptsEndsEarly` in `cmd/wickerline`.
