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

Only the last was built; the others were rejected on their design. SQLite and Pebble were
[measured later](#against-sqlite-and-pebble). [Growth and readers](index-growth.md) came after that.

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

## Against SQLite and Pebble

A storage engine of our own is a liability, so the index was to move to a library unless that loses clearly. Commit `fcd742b`
puts three behind the tree's interface, selected by build tags, and has `scripts/compare-index-stores`; `af1c96d` removes them.
Releases are static, so both SQLite drivers are pure Go: `modernc.org/sqlite` 1.64.0, and `ncruces/go-sqlite3` 0.39.1 with its
page checksums. Both had WAL mode, full syncs, 16 KiB pages, 32 MB of cache, and the proofs in a table of their own. Pebble
2.1.7 had Bloom filters, 32 MB of cache and 16 MB memtables. All kept the same keys and values; a relational schema was not tried.

The real program ran against a chain with a million transfers of the firm, three alternating times per store, with
`GOMAXPROCS=4` on a 32-core machine whose load average was 30 to 50. All twelve statements had the same rows.

| | Our tree | SQLite, modernc | SQLite, ncruces | Pebble |
|---|---|---|---|---|
| Indexing, s | 10.2 to 10.9 | 15.5 to 16.7 | 14.3 to 15.5 | 8.6 to 10.9 |
| Its CPU time, s | 11.3 to 12.2 | 17.3 to 19.1 | 16.6 to 17.0 | 16.3 to 18.0 |
| Its peak memory, MB | 152 to 155 | 189 to 196 | 181 to 188 | 448 to 501 |
| Size, MB | 514 | 444 | 447 | 302, in 60 to 72 files |
| CSV statement, s | 5.3 to 6.4 | 7.5 to 9.0 | 6.1 to 7.1 | 6.2 to 7.1 |
| Its peak memory, MB | 44 to 55 | 73 to 74 | 63 to 69 | 122 to 143 |
| Dry run that looks up the million IDs, CPU s | 29 to 31 | 38 to 42 | 30 to 32 | 35 to 37 |
| A follower's open, commit of 100 entries and close, median ms | 6 to 8 | 14 to 18 | 18 to 29 | 27 to 42 |
| Its longest beside a reader of the whole index, ms | 562 to 612 | 14 to 55 | 61 to 64 | 1,890 to 2,096 |
| Its longest beside a backup, ms | 561 to 713 | 25 to 128 | 67 to 157 | 11 to 423 (hard links, unverified) |
| Program, MB; modules | 38.4; 29 | 44.8; 35 | 49.2; 32 | 50.6; 49 |

Then a closed store of 20 commits was damaged 200 times in each way, and read whole by another process. The cells count
the reads that **gave no error and other content**: wrong, or in parentheses exactly that of an earlier commit. None crashed.

| Damage | Our tree | SQLite, modernc | SQLite, ncruces | Pebble | Pebble, flushed at each close |
|---|---|---|---|---|---|
| One flipped bit | 0 | 184 | 0 | (12) | 0 |
| A zeroed 4 KiB | 0 | 64 | 0 | (7) | 0 |
| 16 KiB of the last commit not written | (5) | 142 | 142 | (110) | 0 |
| A truncated file | 0 | 0 | 0 | (9) | 0 |
| A bit in the first 16 KiB, or in Pebble's manifest | 0 | 0 | 0 | 77 | 0 |

Our five are the trials that lost both headers, which are two writes. A lost 16 KiB is one whole SQLite page, its worst case: the
older page has a valid checksum. `quick_check` passed 50 of those 142 with checksums, and 129 without. The flushed
Pebble was read in read-only mode, and the cost of that flush was not measured.

**The tree stays.** The index and the import journal decide whether a payment was made before, so a key that silently goes
missing pays twice.

- SQLite loses on that, and indexes 45% more slowly. It is the only store whose readers do not stop the follower. That wait
  costs time only: the follower catches up afterwards.
- Pebble is the closer case. Flushed, it gave no wrong answer, and it is as fast and 41% smaller. But it takes a damaged end of
  its log for an interrupted write, and a killed process leaves it unflushed. It needs three times the memory, which is all that
  an import may use in total; it too admits one process; and it is a directory, which breaks `--index FILE`, `--journal FILE` and
  every backup script. It adds 12 MB and 20 modules to the program that validators run, while the reading half of the tree
  would remain for the migration.

**Wrong guess.** SQLite was first rejected for having no page checksums. One driver has them, and they caught every flipped bit.
What they lack is the checksum in the parent.

### Fuzzing ours

| Test | Checks | Run for this entry |
|---|---|---|
| `FuzzCommits`, `TestCommitsMatchAMap` | Commits and scans against a map, with consecutive power losses and keys of up to 5 KB; every page is used exactly once | 163,000 inputs, and 5,000 random cases |
| `FuzzVerifiedContent` | Arbitrary nodes and free lists under valid checksums give `ErrDamaged` or an answer | 838,000 inputs |
| `TestAKilledProcess...` | A real writer, killed 30 times, leaves whole commits and each finished one | |

The first and the third found nothing. The first catches each of four faults that were put in: no sync before the header, reuse of a
page in the commit that frees it, a leaked page, and no repair of the second header. The second test's seeds showed that the
tree trusted whatever had a valid checksum, as a bit that flips in memory before a commit would: three panics, an
allocation of 4 GiB, and a free list that could name the headers. Offsets and page numbers are now checked too.
