# The ID index

## Problem

Every operation looks up its ID and inserts it: 2.4 billion live IDs at 4,000/s. The whole validator has
33 µs per transfer at 60,000/s on two cores. The index decides outcomes, so it must be in the state hash,
expire at the same height everywhere, and be verifiable in a snapshot.

## Options

**Pebble.** Not built; the figures are from an earlier measurement of Pebble 2.1.7 on this machine (24 B
keys, 12 B values, batches of 8,000, 10-bit filters, process CPU until compaction ends). Time-first keys
are its fast case (1.2 µs per insert), but a lookup cannot use them: the same ID with another creation time
has to be found as a conflict. That leaves random keys. Pebble also starts goroutines, which the simulator
cannot schedule, and its files are not canonical, so hash and snapshot would need a second structure.

**A hash of local LSM files.** Ruled out by argument: merges depend on local timing.

**A canonical record log, with local runs that point into it.** Chosen. Segments are what is hashed, expired
and transferred. Merges move 8 B per record instead of 52, and a damaged run can be rebuilt.

Process CPU in µs per key, with random keys, by `BenchmarkIndex`. The runs were not alternated with Pebble's.

| | 1 million | 10 million | 30 million |
|---|---|---|---|
| Pebble, insert | 4.3 | 7.0 | 7.5 |
| Pebble, absent key (reused iterator) | | | 3.8 to 6.0 |
| Log and runs, insert (six runs at 1 million, two at the others) | 0.40 to 0.65 | 0.64 to 0.66 | 0.59 to 0.64 |
| Log and runs, absent key | 0.09 to 0.20 | 0.32 to 0.49 | 0.25 to 0.32 |
| Log and runs, present key | 2.3 to 3.1 | 3.8 | 3.9 |

A new ID costs about 1 µs against 11 to 13. At 30 million keys the index holds 66 MB; Pebble's RSS was 272 to
413 MB with its cache. Pebble is smaller on disk, 42 B per key against 62, but stored no content digest. Its
filters also page out, while ours stay in memory: 5 GB at 2.4 billion IDs, all read at start. That is the
cost of this design, and it breaks the 5 s restart at full size.

## Details that mattered

- **Content digest of 20 bytes.** With 8, a signer could find two transfers with one digest in 2^32 steps,
  send the small one, and show the payee a "settled" repeat receipt for the large one.
- **A horizon that never moves back.** With "block time minus retention" alone, lengthening the retention
  would readmit operations whose records had expired.
- **Keeping the last segment open** during a search cut a present key from 8.8 to 9.3 µs to 2.3 to 2.4 µs
  (alternated, two runs each). Opening the file had been three quarters of the cost.
- **No lookup at batch arrival.** The design proposed it, to take disk reads off execution. At 0.1 to 0.5 µs
  per absent key it would save little. It would still help with a cold page cache, which was not measured.

## A secret salt in the prefix

A run entry held the first 37 bits of a key, and a search reads every record with those bits until it finds its key. From protocol 2 on,
a signer can renew one ID in every segment, which at 4,000/s takes one operation per 16 s. Two IDs with the same 37 bits take about 400,000
hashes to find, and the second key of a precondition takes none. Each lookup of the other key then opens every segment. With the 220 segments
of one hour, the 8,192 lookups that one signer may put into a block took 30.9 s on a busy machine with the files in memory; a week has
37,000 segments. So one member could stop the chain within its quotas. The promise audit found this by reading the index.

| Option | Result |
|---|---|
| Remember the records read for a prefix during a block | Rejected: a signer can keep thousands of keys in every segment |
| Drop superseded entries when runs merge | Rejected: distinct keys with one prefix cost 2^37 hashes each, which a GPU does in seconds |
| Charge for the records read | Rejected: that depends on local merges, and would change protocol 2 |
| Derive the prefix from the key and a secret of the validator | Chosen: the same lookups take 5 ms |

The salt is in the run file, version 2, and a new run takes that of its predecessor, since only runs with one salt can merge. Runs of
version 1 are [rebuilt in the background](../../bugs/storage/planted-ids.md). Release 0.2.0 does rebuild the runs of version 2. A key
that is in every segment can still match another by chance, on one validator and with a probability of 2^-37.
