# The CPU time of a full block

## Problem

On two-core machines the network saturated near 88,000 transfers/s, at 10 µs of CPU per transfer in the validator. A block of
8,000 transfers executed in 29 ms, twice per run of proposals. The profile was flat and mostly cache misses: of 7.25 s, the serial
loop took 0.93 s, ID lookups 0.51, the hashes at the block's end 0.57, decoding and preparing 0.91, the block log 0.45, checkpoints
and merges 0.40, commits 0.22, and the collector and allocator 0.8.

## Method

    GOMAXPROCS=2 go test ./internal/node -run '^$' -bench FullBlocks -benchtime 200x

The benchmark has 100,000 Zipf accounts, 2 to 3.6 million IDs, batches of 32 that arrive three blocks early, and five uncommitted
ancestors. It writes to 32 MB before each stage to empty the caches. About 2.5% of its transfers are rejected. The earlier
`BenchmarkTransfers` executes batches that it has just built, and so hides most of these misses. The new one has the real
profile's proportions, at about half its times. It prints the last state hash and results root, which no lever changed.

The machine was shared, with a load of 35 to 105 on 32 cores. Each pair ran side by side, once or twice; figures of different rows
are not comparable, and differences of about 40 ns are noise.

## Each lever by itself

| Lever | CPU per transfer, ns | Execution on two cores, ms |
|---|---|---|
| A one-word Bloom filter before each ID table in memory; the ancestors searched on all cores | Execution 2,056 to 1,655; commit 148 to 105 | 13.1 to 10.6 |
| A transfer's names checked on arrival | Execution 1,655 to 1,176; arrival 1,040 to 1,215 | 10.6 to 6.2 |
| A bitmap of changed balance leaves, not a sorted list; subtrees as jobs | Execution 1,086 to 1,003 | 5.35 to 5.30 |
| The results tree in one job per subtree, not a barrier per level | None | 5.3 to 4.9 |
| One buffer for the block log's frames | Log 317 and 333 to 297 and 286; an eighth less garbage | |
| One run per checkpoint, not per segment | Checkpoint 306 to 277; execution 40 to 80 less, with fewer filters | |
| A counting sort of a run's entries | Checkpoint 277 to 197 | |
| Short SHA-256 inputs padded by hand (`internal/crypto/shorthash`) | Arrival 1,459 and 1,410 to 1,319 and 1,305; execution 1,306 and 1,211 to 1,175 and 1,134 | 6.6 to 6.2 |

All together, in two runs side by side with the start, at a load near 100:

| | Start | End |
|---|---|---|
| CPU per transfer in all five stages, ns | 3,744, 3,818 | 2,763, 2,703 |
| Of that in execution | 1,944, 1,980 | 923, 926 |
| Execution on two cores, median, ms | 14.3, 12.5 | 6.1, 5.4 |
| On four cores, after the first four levers, one run at a load of 32 | 10.4 | 4.1 |

These stages were about half of a real validator's CPU, so I expect it to fall by 14%, and by up to 4% more from the collector. The
goal was a quarter. Four cores gain little over two: 2 ms of an execution are serial, 1.5 of them the loop over the operations.

**Names on arrival.** Slots had been hints that execution checked against the name, so that no value could change a result. That
check was the cost: it read the operation, its encoded bytes and two name records, all cold. Slots, names and currencies never
change, so the check is now made once, and its result is tied to the name table and the registry that gave it. After a vote or a
snapshot a batch is resolved again, on all cores. The short path only settles. A rejection, a repeat, a restricted key, an approval or
a payee that requires holds takes the general path, which has lost its prefetching. Unprepared batches take the short path too, so the
model tests cover it.

**Short hashes.** `sha256.Sum256` takes 133 ns for 65 bytes, of which the two compressions are 77. One `Write` of a padded input and
a read of the marshaled state take 98. A test compares every length with `Sum256`, in case Go changes that format.

## The collector

Four local validators at 60,000/s allocated 120 MB/s each and collected twice a second. The heap may now grow by four seconds of
allocation, up to 384 MB. A fixed `GOGC` would multiply the memory of a large ledger, and a larger ballast would cost the same at
low rates, where it [gained nothing](../testing/cpu.md).

| Two runs each, alternated | `GOGC=100` | Paced |
|---|---|---|
| Collections in the first 19 s | 30, 31 | 13, 12 |
| Marking, assists and sweeping, share of the CPU | 3.6%, 2.5% | 1.0%, 1.3% |
| p99, ms | 187, 184 | 133, 109 |
| Cores | 0.64, 0.78 | 0.77, 0.74 |
| Peak RSS, MB | 193, 192 | 512, 497 |

The total CPU varied more with the machine's other load than with the setting, so that gain is unproven. The heap profile now
samples every 8 MB, not every 512 KB; its stack unwinding had been 1% of the CPU on real machines.

## What failed or was left

- **The results tree hashed beside the serial loop**, as if everything settled, with the other paths corrected afterwards
  (34d55b8, removed by b2b6672). It cost 20 to 100 ns per transfer. In the first comparison it took an execution from 6.2 to 5.5 ms on two
  cores and from 5.4 to 4.9 on four; in three comparisons at loads of 77 to 105 it gained nothing. It deserves a run on idle cores.
- **A merge of runs without branches.** I expected mispredictions to be its cost: 197 ns per transfer with them, 196 without.
- **Fixed-width reads in the codec, in place of a loop over bytes:** 16 and 52 ns less on arrival, no more than the noise. Not kept.
- **The runs' filters probed on arrival** was not built. It would move about 150 ns per transfer out of execution and save no CPU.
  With billions of IDs there are 30 runs or more, and it would be the next lever.
- **Each operation is hashed twice**, for its digest and for its batch's. The signed bytes require it. SHA-256 is now about a quarter of
  these stages, 0.65 µs per transfer.
- **The block log's write and sync** are most of its 300 ns, in the kernel. Direct I/O was not tried. Its padding is 3% of a full block.
- **The copies of a frame for each peer** are about 1% of the CPU and a seventh of the garbage. Removing them needs a network interface
  that borrows its buffer.
