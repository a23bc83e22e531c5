# The ID index after a week at 20,000 transfers/s

## Problem

A week leaves 12.1 billion IDs. An emulation of release 0.3.0 at that size, with blocks of 1,111 new IDs every 55 ms, gave:

| Cause | Effect |
|---|---|
| A run stopped growing at 40 million records | 302 to 389 filters per ID, and 2,876 just after a snapshot's installation |
| A prefix had 37 bits | 8.8% of new IDs read a segment, besides 37 to 44% that read a page |
| A block's reads ran in series | 42 to 60 ms cold, and 321 ms with 1 ms per read |
| The filters were on the Go heap | 25 GB live, about 50 GB resident |
| `sealed_digest` hashed the list of all 185,000 segments | 11 to 39 ms on the consensus thread, at each sealing and each expiry |
| A checkpoint lists every segment | 0.8 s, every 3.3 s |

The floor for a new ID is one cache miss per filter, about 35 ns, and one disk read per thousand probes.

## Decisions

**Runs grow to a twelfth of the index.** A larger run means fewer probes, but its filter exists twice during its merge, and its expired records stay
until its last one expires. With an eighth, the worst case is 30.7 GB of filters, too close to 32; with a twelfth it is 28.7. The fan-in stays
four: with 40 ns per merged entry and 20 ns per probe, fan-ins of 3, 4 and 6 cost within 8% of each other. A merge of a billion entries takes a
minute, in which a peak adds 120 small runs, so it pauses for their merges.

**An entry has 48 bits of prefix and 32 of offset.** In 64 bits, a run of a billion leaves 34 for the prefix, and 70% of new IDs would match one
somewhere. Ten bytes in place of eight cost 2 B of disk per ID. Pages of 4 KiB keep the fences at 0.3 GB. Runs of earlier releases stay readable, and are
replaced in the background, as those of version 1 and 2 already were.

**Reads overlap by `posix_fadvise`.** All lookups of a block take each step together: prefetch the pages, read them, prefetch the records, read them.

| Option | Why not |
|---|---|
| 64 goroutines | An earlier prototype took 54 ms with 1 ms reads, on the old runs. On two cores, the runtime starts a thread for a blocked one only when its monitor wakes, after up to 10 ms. The simulator cannot schedule them. Not built again. |
| `io_uring` | A dependency and a system call that service units often forbid, for the same queue depth. Not built. |

Opening a segment whose inode is not cached still blocks. The measurements below evict pages, not inodes.

**Filters are anonymous memory outside the heap, in huge pages.** Mapping the run files would start faster, but the kernel may evict them, and then one
new ID costs a read per run. A damaged filter hides a used ID, so all of it must be read and checked before use anyway.

**Protocol 5 chains the sealed segments.** The state has the link before the first live segment and the one after the last. A Merkle accumulator would allow
proofs, which nothing needs. The first link must be in the digest: with the last alone, a manifest could present live segments as expired ones. Branches
share the array of segments, so sealing copies nothing.

**A checkpoint's interval has at least eight operations per segment.** That bounds the listing to about an eighth of the execution time at any size, for a replay of
up to 1.5 million operations after a restart. An incremental manifest would avoid that replay, at the price of a second format with its own recovery. The restart
already reads 25 GB of filters.

**A snapshot's IDs are indexed while it downloads**, in a directory of their own, and merged 32 or more at a time. A merge sorts one range of prefixes at a time,
so an entry costs the same for any number of inputs.

## Generated IDs keep their filter entries

The goal was 4 GB of memory if all IDs are generated ones, which contain their time. It is missed: they take the same 2 B each. Three designs were worked out, and none built.

| Design | Why not |
|---|---|
| The time is part of the ID's key | The key of one ID would differ before and after the activation, so each lookup needs both for a week, and for ever among the cancels |
| A flag in the record leaves it out of the filters of large runs, and a lookup brings the ID's time | About ten callers derive keys from legs, originals and queries. One that omits the time misses a used ID only after days, and only on validators whose runs have merged that far. |
| Unused filters are unloaded | The first file of chosen IDs costs a read per run and ID, until 25 GB are loaded |

An import or a gateway always sends chosen IDs, and any member may start to, so an operator must provide the memory in every case.

## Measurements

`BenchmarkAgedIndex` and `BenchmarkEmulatedIndex` in `internal/ledger/idindex`, on a quiet 32-core EPYC with a virtual disk. Each figure is the median of five blocks of 1,111
lookups on one core, with every file evicted from the page cache before each. "1 ms" adds that delay to each read, with an unlimited queue depth.

| 20 million real records, three alternating runs | Before (79374104) | After (445affdf) |
|---|---|---|
| New IDs, cold, ms | 1.18, 1.39, 1.28 | 0.40, 0.23, 0.38 |
| New IDs, 1 ms | 12.5, 12.2, 12.7 | 1.4, 1.3, 1.5 |
| Old IDs, cold | 161, 176, 191 | 36, 39, 42 |
| Old IDs, 1 ms | 2,732, 2,736, 2,773 | 54, 52, 52 |
| CPU per new ID, with its writes and merges, ns | 798, 782, 740 | 846, 744, 747 |

The new index happened to have 2 runs at that size and the old one 9, which flatters the first row. The CPU per ID did not change: a third of it is system calls that
write segments and runs, and a fifth the probes. A wrong guess was that sorting ranges would be cheaper than a four-way merge. It costs the same, and only the wide fan-in gains.

| Emulated, one run | Release 0.3.0, 12.1 billion | Now, 13.0 billion | Target |
|---|---|---|---|
| Runs | 302 to 389 | 20 | |
| New IDs, cold, ms | 42 to 60 | 2.2 | 10 |
| New IDs, 1 ms | 321 | 3.0 | 25 |
| Resident memory, GB | About 50 | 26.3 | 32 |
| Sealing and expiring a segment (busy machine) | 16.6 ms | 1.7 µs | |

The emulation has real filters and run files of the sizes that the merges give, but no segments, and times the lookups alone. The figures of 0.3.0 are those of whole blocks, from the emulation above.

A first comparison ran the old code against itself by mistake, on a host with other tenants. Its CPU per ID ranged from 661 to 1,304 ns, so only large differences mean anything here.

## Just after an installation

The goal is at most twice the figures of an index that has grown block by block. `-emulated-installation` gives the runs that a download leaves, and `-emulated-records 12104600000` the worst case, with 31 small ones that wait for the
next merge. The machine and its disk were shared, with a load average of 13 to 270.

| Emulated, in the order of the runs | Runs | Reads | New IDs, cold, ms | With 1 ms per read |
|---|---|---|---|---|
| Grown, 13.0 billion | 20 | 13 to 18 | 4.6, 3.9 | 3.3, 2.9 |
| Installed, 12.1 billion | 52 | 36 to 39 | 39.6, 66.6, 3.5, 2.5 | 33.4, 53.9, 4.1, 5.1 |

The last two runs meet the goal, and the first two miss it tenfold with the same number of reads. Other work on the disk or the cores is the likely cause, and was not traced. Merging the small runs before the installation would leave about 22, and was not built.
