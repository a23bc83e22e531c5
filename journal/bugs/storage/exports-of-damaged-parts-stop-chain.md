# Exports that found damaged ID segments stopped the chain

Case: `exports-of-damaged-parts-stop-chain`. **Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Each of four validators had one flipped bit, each in another ID segment, and had pruned its first blocks. After one `snapshot export` on each, none had a ledger.

**Cause.** The [first fix](damaged-id-part-never-repaired.md) discarded the segment and ended the process, although the ledger still worked. The rebuild needs a peer's
snapshot, and every peer had done the same.

**Fix.** The segment stays in use, since a lookup checks each record that it reads. The node requests it from its peers in turn, by digest, with the messages of
a snapshot download, verifies it and replaces the file.

**Limit.** This needed a peer with an intact copy, until [a later fix](id-segment-damaged-on-every-validator.md). A lookup that
reads the damaged record itself still ends the process.

**Cost.** At most one chunk of 512 KiB per second until the repair succeeds.

**Tests.** `TestDamagedIDSegmentsThatExportsFindAreRepairedWithoutARestart` in the simulator. `TestServingADamagedIDSegmentKeepsTheLedgerUntilACopyRepairsIt` replaces a
test that asserted the end of the process.
