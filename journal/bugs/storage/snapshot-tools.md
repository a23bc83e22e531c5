# Smaller faults around snapshots

Cases: `latest-block-reported-pruned`, `import-as-root-blocks-start`, `backfill-inflates-disk-growth`, and the offers that were asked of one peer at a time.

**Found by** independent tests of the API and of the operator's tools, by models, on real processes; the last by the simulator.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a snapshot, `GetBlock` without a height gave the final refusal `PRUNED`. | The validator was ready at a height whose block it lacked. | A download [brings that block](snapshot-loses-decided-blocks.md). Without it, `GetBlock` and `StreamBlocks` answer `NOT_READY`. | `TestLatestBlockThatASnapshotHasSkippedIsRefusedAsRetryable` |
| After `snapshot import` as root, the service could not start. | Opening a data directory replaces files, which then belong to root. | Root may not open for writing a directory whose lock file another user owns. Changing owners instead would let that user redirect root's `chown`. | `TestRootCannotOpenTheDirectoryOfAnotherUser` |
| After a backfill, the reported growth was five times the real one. | Restored blocks counted at the present mean size of the others. | The size follows the bytes that are written and removed. | `TestGrowthOfTheSizeIsThatOfTheFilesAfterASnapshotAndBackfill` |
| Each silent peer delayed an offer by 3 s, and a trickled manifest by 2 minutes. | One request was outstanding, and the nearest peers, which may all be faulty, were asked first. | A further peer is asked once all requests are late, with up to four outstanding. After two, peers are chosen at random. | `TestTrickledManifestDoesNotDelayTheNextOffer`, `TestSilentNearestThirdOfTheSourcesDelaysAnOfferByAFewSeconds` |

The last was reproduced only in those tests, not on real processes. The delay before a further request doubles with each outstanding one, since
parallel transfers of a large manifest over one slow link would all time out. A peer that offers and then withholds its parts still costs 3 s, but with
a third of the peers faulty the expected number of those after the first two is one half.

A merge of the ID index that fails now removes its temporary file, which on a full disk held the space that a restart needs.

**Cost.** Up to four manifests in memory at once.
