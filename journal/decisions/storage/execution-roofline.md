# The cost of a transfer in decoding and execution

## Problem and method

On 120 machines a transfer cost each validator 6.6 µs, of which 1.1 were SHA-256, 0.9 decoding and names, and 0.4 applying it. A transfer with an idempotency key, as every
imported one has, left the short path. The benchmark is that of [block-execution](block-execution.md), now with batch version 2 and random UUIDs:

    GOMAXPROCS=2 go test ./internal/node -run '^$' -bench FullBlocks -benchtime 250x -args -warm-up-blocks 100 [-keys 1] [-batch-transfers 1]

## Each stage beside its floor

CPU per transfer in ns: the median of three runs of 81fce16c and of the result, side by side on a shared EPYC with AVX-512, at a load of about 110 on 32 cores. The rows come from profiles,
and differ by about 30 between runs. The floors are estimates: 20 ns for a block of SHA-256 among others, 38 for one alone, 35 for an overlapped cache miss, and 40 for 250 cold bytes.

| Stage | Before | After | Floor | The floor's work |
|---|---|---|---|---|
| Copying the batch | 80 | 70 | 0 | It could alias its frame |
| Decoding, validation, digests and the batch's ID | 825 | 690 | 190 | 5.3 blocks and 1.1 alone, and one pass over the bytes |
| The ID's key | 140 | 95 | 40 | 2 blocks |
| Costs, times and references | 60 | 130 | 0 | It could share the decoder's pass |
| Resolving two names | 280 | 300 | 70 | 2 misses; there are 6 |
| Looking up the ID | 205 | 200 | 35 | 1 miss |
| The serial loop | 200 | 260 | 70 | 2 misses |
| The results tree | 285 | 145 | 60 | 3 blocks |
| The balance tree | 110 | 45 | 30 | About 1.5 blocks |
| Committing | 160 | 157 | 70 | 2 misses |
| The block log | 386 | 306 | 15 | One checksum |
| **All stages, with checkpoints and the collector** | **3,456** | **3,189** | **About 600** | |

That is 8%, and far from the floor. The result also has the checks that protocol 5 gained meanwhile (aliases, suspensions, lookup penalties) and a new ID index, which are the rows that rose.
With one idempotency key, on an idle machine without AVX-512, the total fell from 7,951, 8,361 and 10,533 to 4,235, 5,130 and 5,217. A batch of one transfer did not get cheaper there: 7,975, 6,239 and 8,380 before, and
7,727, 9,855 and 9,662 after, measured before the pair kernel.

With 12 validators at 60,000 transfers/s, a block takes 157 bytes per transfer, against 253 in release 0.3.0. The shared machine sustained that rate in only one of three alternating pairs of runs: 0.58 cores per validator for
0.3.0, and 0.53 now. **The targets, half of that CPU and 2.7 µs per transfer, are missed.** In a profile without the emulated network, a validator took 6.5 µs per transfer:

| Work | Share of the CPU |
|---|---|
| Executing and committing | 15% |
| System calls | 13% |
| Decoding and digests | 12% |
| Keys, names and costs | 11% |
| Signatures | 7% |

No function of these stages has more than 2% besides SHA-256, `memmove` and `memclr`. What remains is cold memory: each transfer passes through about 650 newly allocated bytes on arrival alone.

## Each change by itself

Side by side on a shared EPYC with AVX-512, at loads of 40 to 150 on 32 cores. Only the figures of one row are comparable.

| Change | CPU per transfer, ns |
|---|---|
| [The compact batch](compact-batches.md), which hashes details once | Log 596 and 528 to 393 and 429; arrival about 85 more |
| Two SHA-256 inputs at once; median of three | Arrival 1,890 to 1,784; execution 1,510 to 1,333 |
| Sixteen at once where the processor can, besides that | Arrival 1,709; execution 1,343 |
| Characters checked by a table, without a branch each; one run | Arrival 1,460 to 1,365 |
| Keys and aliases on the short path, with one key; one run | Execution 6,914 to 1,569; arrival 1,381 to 1,528. The state hash is the same |

**Several hashes at once.** A transfer needs about 13 blocks of SHA-256, in five or six independent short inputs: its digest, its ID's key, a leaf, an interior node and
its share of the balance tree. With the SHA extensions each round waits for the previous one. `shorthash.Queue` collects inputs, and runs two interleaved, or sixteen in AVX-512:

| ns per input, one run of `BenchmarkQueue` | 36 bytes | 65 | 128 | 282 |
|---|---|---|---|---|
| `crypto/sha256`, padded by hand | 81 | 134 | 182 | 246 |
| Two at once | 46 | 62 | 89 | 145 |
| Sixteen at once | 45 | 78 | 79 | 117 |

I wrote the AVX-512 kernel first, and expected three times the speed. The next machine had no AVX-512, and gained nothing. The pair kernel is nearly as fast here and also serves small
batches. The wide one stays for processors without the SHA extensions, on which it was not measured. No library hashes short inputs of mixed lengths like this without a goroutine for each.

**Keys on the short path.** The general path built maps and searched the cancel index once per operation. The keys are now hashed on arrival and looked up with the block's IDs, for both paths.
The checked-through time and the alias's blinding key are checked once per batch.

## What failed or was left

- **One results leaf per batch** would save three blocks per transfer. But a program of release 0.3.0 must verify the receipt of a transfer that came in a batch of version 2, so the tree keeps its form.
  The ID's key has two blocks for a UUID, one byte too many, and must also be the same in both versions.
- **Fewer allocations for a batch of one** (its key and transfer inline, smaller buffers on the stack): 5,323 ns of arrival without, 5,418 with. Not kept.
- **No `Operation` for a plain transfer.** Allocating the 248 bytes and the strings takes about 200 ns. About 30 files read `Batch.Operations`, it is public, and the general path would decode a whole
  batch again for one repeat. Not built; [block-log-writes](block-log-writes.md#the-copies-that-remain) bounds its gain.
- **An account's record offset in its hash bucket** would save one of three dependent cache misses, about 70 ns, for 5 to 11 bytes per account. Not built.
