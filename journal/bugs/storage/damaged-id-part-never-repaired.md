# A damaged ID segment invalidated every snapshot of its validator

Cases: `damaged-id-part-never-repaired` and its duplicate `damaged-id-segment-never-replaced`, found by two independent tests, each by a model.

**How it showed.** One bit of an ID segment was flipped. Every `snapshot export` then failed with "unexpected EOF", and an observer with no other source stayed at
height 0. The validator reported nothing and never repaired the file.

**Cause.** A start reads no ID segment, and a lookup checks only the record that it reads. Parts were served unverified, and the export verified them without telling the ledger.

**Fix.** `ReadPart` verifies a file of the checkpoint each time the requests for it add up to its size, and after a read error. A damaged sealed ID
segment is [fetched from the peers](exports-of-damaged-parts-stop-chain.md). Any other part is discarded, and the next checkpoint writes it again from memory.

The export that found the damage still failed at first. It now waits up to 50 s for the repair of each segment, and reads and verifies it again. That is safe: its
snapshot pins the files, it holds no lock, and it has written no byte of that part. The validator logs the cause of a failed export.

| Option | Why not |
|---|---|
| Verify at each request, or at offset 0 | A request for one byte would cost a read of 3.4 MB |
| Verify once per start | It misses later damage |
| A background scan | Every use now checks what it reads. A scan would add a rebuild for each damaged segment that would have expired unused. |

**Cost.** A served part is read twice and hashed once more. An export that no repair can help fails after 50 s, and no other export runs meanwhile.

**Tests.** `TestServingADamagedIDSegmentKeepsTheLedgerUntilACopyRepairsIt` and `TestServingADamagedPartThatIsInMemoryNeedsNoRestart` in `internal/ledger`.
`TestExportWaitsForTheRepairOfADamagedIDSegment` on real processes.
