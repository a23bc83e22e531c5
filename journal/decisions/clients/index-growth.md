# Growth and readers of the firm's index

## Problem

An experiment for a firm with 2,000 entries a second grew its index to 30 million entries, four hours of traffic. Catching up
fell from 134,000 to 28,000 entries/s, and the follower wrote 10 KB for an entry of 650 bytes. Each lookup key is a
hash, so it read and rewrote a 4 KiB leaf of its own. Since then the index has got more such keys.

One process at a time had the file. A backup of a week's history stopped the follower and all imports for up to an hour.

The targets, at 30 million entries and with a cold file: 50,000 entries/s, 1.5 KB written per entry, and a search in 10 ms
beside the follower and a backup. Damage must stay an error, since a missing key pays twice.

## Options

Only the last was built. The figures for Pebble and SQLite are [earlier ones](history-index.md#against-sqlite-and-pebble).

| Option | Why not |
|---|---|
| Immutable segments as the record, and Pebble for lookups, as first planned | Pebble admits one process, so readers would still stop the follower. Unflushed it hid damage, and it needs 450 MB. Two stores need a protocol to agree after a crash, and a restored backup needs a rebuild. |
| SQLite | Its readers do not stop a writer, but it is a B-tree too, and it missed lost writes |
| Sorted runs in files beside the index | The same agreement after a crash, and a backup is no longer one file |
| A trie of hash partitions, each with a few small tables | Every merge is small, but a reference that a million payments share, such as `NOTPROVIDED`, never splits |
| Sorted runs as further trees in the same file | Chosen. They share the commit, the checksums, the free list and their tests. |

## Three changes

**Runs.** The hashed keys of a commit form a run. Eight runs of one tier are merged into one, so a key is written once per
eightfold growth. These keys are never deleted or changed, so runs need no tombstones and no order of age. The Bloom filter
of each 16 KiB leaf lies in its parent: filters are paged and verified like all else, and memory does not grow with the index.
A commit merges at most eight times the keys that it adds, and 16,384 more. A merge releases the leaves that it has passed,
so it needs no second copy of its inputs, and it continues after a restart.

**Deferred entries.** With runs alone, a commit every 2 s still wrote over 2 KB per entry. Entries append, but to a thousand
accounts, and each account costs a leaf and up to two branches. Small commits now put their entries in a tree of their own.
After 12 such trees or 12 MiB, one commit moves them all to the main tree. An entry is written twice, and its path far less often.

**Parallel reads.** A commit first reads the nodes that it will replace, 16 at a time. A search whose probes have taken 100 µs
reads the branches of all runs at once.

## Readers

A reader takes a shared lock on the bytes from its commit's number on, which does not conflict with the writer's `flock` and
ends with the process. It locks all numbers first and then reads the header, so no commit can miss it. Each commit stores the
pages that it releases as a list of its own, and the writer reuses a list once no lock lies below its number.

Reusing nothing while any reader exists would be simpler, but overlapping readers would then let the file grow for ever. One
list of all retired pages would be rewritten by each commit, at tens of megabytes after an hour's backup.

A backup copies the pages of its commit and replaces the three headers. A command that needs later blocks waits for the lock
or for another process to store them, whichever comes first. Only Linux has such locks beside `flock`.

## Measurements

`BenchmarkGrowth` has 1,000 accounts with Zipf traffic, encrypted memos, one lookup key per entry and certificates of 81
signatures. It evicts the file before each commit and each cold search. Its times leave out fetching, verifying and decrypting
blocks. It can emulate older entries by their lookup keys, the only records of theirs that a later commit reads; the main tree
is then smaller than a real one, by up to one level.

On a quiet machine, with 3.5 million entries of which 0.5 were real, three alternating runs each. "Before" is `37f6a0eb` with `Put` for `PutHashed`.

| | Before | Now |
|---|---|---|
| Catching up, entries/s | 37,200 to 41,900 | 93,400 to 108,100 |
| With a commit per 2 s of the chain | 5,900 to 6,200 | 48,800 to 53,800 |
| Bytes per entry: catching up; a commit per 10 s; per 2 s | 3,260; 4,570; 6,640 | 697; 974; 1,513 |
| Cold search, median | 0.8 to 0.9 ms | 3.0 to 3.8 ms |
| Search beside a follower and a backup, p95 | Waited for both | 2.2 to 3.6 ms |

The larger sizes are single runs with 4 threads, on a shared 32-core machine and virtual disk whose load average was 30 to 160. Bytes do not depend on that.
Rates are in entries/s.

| Version | Entries (real ones), millions | Catching up | Bytes per entry: catching up; a commit per 10 s; per 2 s | Rate with a commit per 2 s | Cold search, median |
|---|---|---|---|---|---|
| Before | 5.7 (0.7) | 15,800 | 3,750; 4,938; 7,242 | 3,200 | 1.6 ms |
| Before | 11.3 (1.3) | 6,600 | 4,469; 5,569; 8,377 | 3,300 | 1.3 ms |
| Runs | 5.7 (0.7) | 76,500 | 752; 977; 1,686 | 16,100 | 15 ms |
| And parallel reads | 6.3 (2.3) | 91,900 | 811; 1,466; 2,501 | 31,200 | 3.4 ms |
| And parallel reads | 31.4 (11.4) | 80,300 | 843; 1,370; 2,168 | 28,500 | 12 ms |
| And deferred entries | 6.3 (2.3) | 73,200 | 809; 1,337; 1,452 | 32,100 | 5.2 ms |
| And deferred entries | 18.8 (6.8) | 86,000 | 996; 1,038; 1,024 | 63,900 | 4.7 ms |
| And deferred entries | 31.4 (11.4) | 98,400 | 844; 1,178; 969 | 78,000 | 6.6 ms |
| The same, over 65 commits of 2 s, beside heavy disk traffic | 62.1 (2.1) | 61,900 | 780; 1,091; 1,364 | 15,300 | 30 ms |
| The same | 124.3 (4.3) | 57,600 | 885; 963; 1,142 | 32,700 | 13 ms |

At 31.4 million entries, in 8.4 GB, a newly opened reader searched beside a follower and a backup in 3.5 ms at the median, 6.7 ms at p95
and 10.6 ms at worst. The smaller sizes of that run had a p95 of 5.5 to 38 ms, and the run of 62 and 124 million 39 and 17 ms. No commit of the former
took over 0.9 s, against 14 s before. One thread answered 50,000 lookups of absent keys a second there, 17,000 at 62 million and 35,000 at 124.

The floor is the 670 bytes that an entry occupies. A pacs.008 entry occupies about 1,400 and has more keys, so it cannot meet 1.5 KB; it was not measured.

Imports peaked at 278 MB for a million CSV rows and at 398 MB for 200,000 pacs.008 transactions. The gateway took 156 µs of CPU per JSON request,
against 143 to 157 µs before (one run each).

## Wrong guesses

- Hashed keys seemed to be the whole problem. They were for catching up, but the paths to the accounts' last leaves were over half of
  what a follower wrote afterwards.
- Runs made a cold search slower, 15 ms for 1.5 ms, since it read the branches of each run in turn. Parallel reads brought that to 3.4 ms.
  It remains the price of this design.
- Deferring the entries of a full commit would write them twice and save no path, so commits with over 6 MiB of them skip it.
- Twenty commits are too few to measure bytes: they gave 963 or 1,452 per entry, depending on where the moves and merges fell.

## Not solved

- A firm whose entries are spread over hundreds of thousands of accounts still rewrites a leaf for each entry and each balance.
- The keys of payments whose details no key decrypts stay in the main tree, since a later key deletes them.
- Above about 30 million keys, a fully cold search takes over 10 ms on a busy disk.
- A command still fetches the blocks that the follower has not stored yet, which takes longer than its search.
- The file only grows, and each backup copies all of it. Sealed files per period would allow incremental backups.
