# An ID segment that was damaged on every validator was not repaired

Case: `id-segment-damaged-on-every-validator`. **Found by** the author of [the repair from peers](exports-of-damaged-parts-stop-chain.md), a model, as its limit.

**How it showed.** Four validators each had another damaged record in the same sealed segment. Every export failed until the segment expired, although each record
was intact on three of them.

**Cause.** A repair accepted only one peer's whole copy. A peer also withheld the chunk whose request made it verify its damaged file, which for a small segment is the only one.

**Fix.** A node serves what it can read of a damaged sealed segment; every receiver verifies digests. `SegmentRecovery` merges the records that pass their CRC from
the local file and the peers' copies, also from truncated copies and around unreadable pages. It corrects one flipped bit per local record by that CRC, which needs no peer.
The file is replaced only by a result with the segment's digest. No format changes.

A faulty peer can forge a record with a valid CRC. So the latest copy of a record wins, and consecutive correct peers overwrite the forgery. A local record with a valid CRC can be
wrong too, after a misdirected write, so the peers' records are tried alone first.

| Option | Why not |
|---|---|
| Keep the first valid copy of each record | One forged record would prevent the repair permanently |
| Keep every peer's copy, and take the majority | 3.4 MB per peer and segment |
| Derive the record from retained blocks | Not built. Aliases, renewals and migrated cancels depend on the state before their block, and the only checkpoint is later. Plain records could be derived, but by a second copy of the executor's rules. |

**Limit.** A record with more than one flipped bit on every validator, such as a bad sector of a sole validator, is not restored: exports fail until the segment expires, and
the chain runs. If no correct peer has all the missing records, faulty peers between them in the order of requests can prevent the merge. A lookup that reads a damaged
record still discards the segment and ends the process.

**Cost.** During a repair, 3.4 MB of memory for each of at most 16 segments, and up to one read of a local segment per second.

**Tests.** `TestIDSegmentThatIsDamagedOnEveryValidatorIsRepaired` and `TestValidatorWithoutPeersCorrectsAFlippedBitInAnIDSegment` in the simulator, and
`TestSegmentRecoveryMergesDamagedCopies` and `TestSegmentRecoveryMergesCopiesWithUnreadablePages` in `internal/ledger`. The simulator's tests of repairs from peers now flip
two bits, since one would be corrected locally. `TestKnownIssueIDRecordThatIsDestroyedOnEveryValidatorIsNotRepaired` shows the limit.
