# The cost of a transfer in decoding and execution

## Problem and method

On 120 machines a transfer cost each validator 6.6 µs, of which 1.1 were SHA-256, 0.9 decoding and names, and 0.4 applying it. A transfer with an idempotency key, as every
imported one has, left the short path. The benchmark is that of [block-execution](block-execution.md), now with batch version 2 and random UUIDs:

    GOMAXPROCS=2 go test ./internal/server/node -run '^$' -bench FullBlocks -benchtime 250x -args -warm-up-blocks 100 [-keys 1] [-batch-transfers 1]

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
  batch again for one repeat. Not built; it is the largest lever that remains here.
- **An account's record offset in its hash bucket** would save one of three dependent cache misses, about 70 ns, for 5 to 11 bytes per account. Not built.
