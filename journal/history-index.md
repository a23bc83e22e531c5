# Storage of the firm's index

## Problem

The test that flips one bit at each offset of an index failed in most runs on two cores, with `found bad pointer in Go
heap`, and sometimes with a wrong entry time. Release 0.1.0 stored the index in bbolt, which has no checksums on data pages.

That release had already tried to defend it from above. A checksum per value was not enough, since a damaged count in a
page hides records that are intact, and a hash of the whole file would make each query read all of it. So each record had a
checksum and a sequence number, every search checked both neighbours of its key, and panics were recovered. But bbolt
builds slices from offsets in the page with `unsafe`. A slice that points outside its mapping is fatal as soon as the
garbage collector sees it, before any checksum is computed, and no `recover` catches that.

The index also had to become a book of record. It kept no proofs, and every query first asked a validator for the following
blocks and the currencies, so after pruning it could not answer even for the periods that it held.

## Options

Only the last was built; the others were rejected on their design, not on measurements.

| Option | Why not |
|---|---|
| bbolt, with each page checked before bbolt reads it | Needs a second implementation of its format for reads, writes and the free list, and still has no checksum on branch pages |
| SQLite | Does not crash on damage, but has no page checksums by default, so the sequence numbers would stay |
| Pebble or another LSM store | Checksums throughout, but a directory: `--index FILE` and backup by copying one file would break |
| An append-only file | A follower commits every 2 s. Without reuse of pages, ten rewritten pages a commit waste 1.7 GB a day. |
| A copy-on-write B+tree whose references carry the checksum of their target | Chosen, about 600 lines |

A checksum in the parent also catches a lost write, which leaves an intact but older page. The sequence numbers, the
neighbour checks and the panic handler are gone. The test now flips bits in the headers too, which it had to skip for bbolt:
both headers hold the same commit, so damage to one does not roll the index back. Damage stays an error and never starts a
rebuild, because the file may be the only copy of pruned entries.

**Wrong guess.** A commit syncs its pages, writes the first header, syncs, and writes the second without a sync, on the
argument that the next commit's first sync covers it. The model test with power losses failed at once: after a crash between
the two, nothing rewrote the second header, the next commit reused its pages, and a torn first header left no valid tree.
A commit now repairs an outdated second header first.

Pages split after the first changed key, but not before the middle. Appends then leave full pages (under 1.25 times the data
after 1,000 small commits), and random keys leave room on both sides.

## Migration

The converter cannot use bbolt either, since an old file may be damaged. It reads the format with bounds checks (120 lines),
verifies the old checksums and counts, and writes a new file that replaces the old one by a rename. A damaged file stays as
it was. The dependency is gone.

## Proofs

A receipt per entry would repeat the certificate, 5 KB with 120 validators. The index stores per block one certificate, the
firm's operations, and only those Merkle nodes that do not follow from them: none if the whole block is the firm's. Headers
chained to one later certificate would take a tenth of the space for a firm that is in every block, but the result would not
be a receipt that existing verifiers accept.

Epoch changes are stored too. They give the currencies and the validator sets offline.

## Positions

`positions` visited every account: 15 s for an empty result with 2.9 million. Each block now stores its sums per firm,
currency and direction, so the time follows the period's blocks.

## Cost

Under the [same conditions as the imports](payment-identity.md#cost), three alternating runs each; all entries are the
firm's own.

| | 0.1.0 | Now |
|---|---|---|
| Indexing 1 million transfers with memos | 7.2 to 8.3 s, 189 MB | 12.0 to 15.2 s, 503 MB |
| Their CSV statement | 8.8 to 9.3 s in 220 MB | 8.3 to 9.5 s in 61 MB |
| Their camt.053 | 6.8 to 7.7 s, 704 MB of XML | 9.6 to 12.4 s, 1,067 MB of XML |
| Their positions | 1.1 to 1.7 s | 0.05 s |
| Indexing 200,000 payments from a pacs.008 | 1.4 to 1.6 s, 32 MB | 7.3 to 8.5 s, 270 MB |
| Their camt.053 | 1.2 to 1.3 s | 7.5 to 8.1 s |

The growth is the proofs, the identifiers, and the details, which are stored both encrypted in the proof and decrypted.
Half of a CSV statement's time was the pattern that finds text which a spreadsheet would change. Two cheap tests before it
brought the million entries to 5.1 s (one run).
