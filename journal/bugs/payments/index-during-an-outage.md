# The index with slow, stopped or stalled validators

All three cases were found by independent tests of the index, by a model.

`index-stuck-on-slow-link`: behind 2 Mbit/s, `index --follow` never passed a block of 2 MB. A stream gave each attempt a fixed time, however many bytes
arrived, and `--timeout` ended the call before that time had grown enough. Now each attempt that ends in the middle of a block lets the next run four
times as long, up to 384 s, while bytes keep arriving. The first attempt gets no extension, because one validator could then hold a stream
by sending slowly. Cost: if only such validators answer, `ReadBlocks` fails some minutes after its timeout.

`unreachable-archive-called-pruned`: with the archive stopped, `index --follow` exited and advised a snapshot, which would have left a gap. The joined error of all
endpoints matched `ErrPruned` if any had pruned. A timeout of `ReadBlocks` now also matches `ErrBlockTimeout`, and then nothing final follows: the index retries,
and the search for an old index's failed payments does not skip the blocks. `watch --after` waits likewise. Removing `ErrPruned` from that error was rejected:
the import and the guard for forgotten IDs read it as "unknown", and would stop working while any one endpoint is down.

`follow-blocks-offline-queries`: during a stall, `history --offline --timeout 8s` failed, since `--follow` held the lock while it waited 30 s for a current block.
It now opens the index only once it has that block's height and, after a failure, once the next block is available.

Tests: `TestBlockThatIsArrivingOutlastsEveryTimeout` in `client`, `TestBlocksAreNotCalledPrunedWhileTheArchiveIsStopped` in `internal/backoffice/history`,
`TestCursorWaitsForAStoppedArchive` in `internal/backoffice/watch`, and `TestFollowLeavesTheIndexToOfflineQueriesDuringAStall` in `cmd/wickerline`.
