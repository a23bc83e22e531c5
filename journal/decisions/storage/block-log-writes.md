# Writing a block to the log

## Problem

On 120 two-core machines at 140,000 transfers/s, the block log took 5.9% of a validator's CPU. Its syncs had a mean of 15 ms on the median machine, and of 60 ms on the
worst. Each byte was copied into a frame, checksummed twice, copied into newly allocated pages of the page cache, written back, and evicted.

## Options

CPU time and median wall time in ms of one append with its `fdatasync`, from a throwaway program: 40 appends each, alternated, on ext4 in a shared virtual machine.

| Method | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|
| One buffer, two checksums (before) | 0.41, 3.1 | 0.45, 2.2 | 1.22, 4.1 | 6.6, 9.7 |
| Chunks of 256 KiB that stay in the CPU cache | 0.31, 1.8 | 0.37, 2.0 | 1.04, 3.5 | 3.1, 7.2 |
| The same, with `sync_file_range` after each | 0.31, 2.2 | 0.49, 2.7 | 1.28, 3.6 | 3.2, 6.4 |
| `pwritev` from the batches' own bytes, one checksum | 0.30, 1.4 | 0.42, 2.2 | 1.04, 3.0 | 6.1, 10.1 |
| **An aligned buffer with `O_DIRECT`, one checksum** | 0.34, 2.0 | 0.34, 1.7 | 0.68, 3.1 | **1.4, 4.1** |

I expected the vectored write to win, since it has no copy in the process. But the cost is the kernel's pages, not that copy.

**Chosen: direct writes from 256 KiB on.** The partial pages at both ends of a frame still go through the page cache, so the format, the sync and the recovery are
unchanged, and a file system without `O_DIRECT` gets the old write. The frame's checksum is combined from those of its records. The costs: a peer that asks for a recent
large block causes one disk read, and the log's buffer is a quarter larger. Smaller frames, which are all at 4,000 transfers/s without `--full-blocks`, are written as before.

A power loss may now keep any of three writes. A simulator test cuts the power of all validators at each write of a large block. With the threshold
lowered to 256 bytes, so that nearly every frame is split, 600 new seeds with 204 power losses of all validators found no violation. No real power loss was tested.

## Each change by itself

CPU per transfer in ns, from three runs of `BenchmarkFullBlocks` with `-batch-transfers 100` and blocks of 1.4 MB, side by side at a load of about 90 on 32 cores.

| Change | Stage | Before | After |
|---|---|---|---|
| One checksum pass | Log | 241, 251, 269 | 229, 234, 240 |
| Direct writes | Log | 229, 234, 240 | 187, 206, 211 |
| No general case in the costs of a plain transfer; a generated ID's time is parsed only where it is used | Arrival | 1,195, 1,234, 1,237 | 1,051, 1,116, 1,164 |
| The lookup penalty skips settled operations; the buckets of the block's table are prefetched | Execution | 789, 801, 813 | 735, 757, 780 |

The outbox now sends one frame to consecutive peers that get the same bytes. Those copies were 10% of the allocated bytes with 12 validators in one site, and about 1% of the CPU. It was not timed by itself.

## All changes together

Two local networks side by side, before and after, without emulated links, at a load of about 80. Several runs did not sustain their rate. No quiet machine was available.

| Validators, transfers/s, block | Cores per validator | Mean sync of the block log, ms | p99, ms |
|---|---|---|---|
| 6, 60,000, about 1 MB | 0.360, 0.395, 0.491 to 0.361, 0.391, 0.483 | 18.9, 11.8, 6.0 to 18.4, 12.3, 6.5 | 4,658, 1,912, 407 to 4,210, 1,611, 461 |
| 4, 90,000, about 4 MB | 0.675, 0.632, 0.447 to 0.670, 0.610, 0.471 | 10.4, 16.4, 22.2 to 7.5, 14.6, 18.0 | 1,112, 2,308, 4,154 to 1,125, 1,872, 3,617 |
| 4, 4,000, `--full-blocks`; one run | 0.120 to 0.118 | 4.8 to 4.4 | 2,089 to 2,084 |
| 4, 4,000; one run | 0.558 to 0.548 | 3.8 to 3.8 | 87 to 99 |

**I expected 6% less CPU from the profile. These runs show about 1%, which is within their noise.** The sync is 11 to 28% shorter with blocks of 4 MB, and unchanged with 1 MB. The peak RSS is the same.

## What waits for a block's sync

**I expected the precommit to wait. It hardly does**, because the sync starts with the prevote and runs while the prevotes cross the network. A throwaway build timed each wait, and
slept in every sync that holds a block. Twelve validators in the reference topology, one run per row, on a busy machine; mean and p99 in ms:

| Transfers/s | Added to a block's sync | Mean sync of the block log | A precommit waits for its block | A decided block waits to be shown | Receipts, p50 |
|---|---|---|---|---|---|
| 60,000 | 0 | 2.2 | 0.1, 3.7 | 2.0, 12 | 487 |
| 20,000 | 0 | 5.0 | 0.2, 5.6 | 6.7, 51 | 464 |
| 20,000 | 25 | 22 | 2.8, 43 | 22, 115 | 521 |
| 20,000 | 60 | 50 | 12, 79 | 73, 161 | 592 |

So at the sync times of the 120 machines, I estimate that no design saves a precommit more than a mean of 3 ms on the median machine, and 12 ms on the worst. The larger wait is the **certificate's**. It shares the log with later
blocks, and so waits for a running sync, or shares one with a block. That bound is about 15 ms, and 65 ms on the worst machine. Both are probably overestimates at saturation, where there are 5 blocks a second and not 13.

| Design | Result |
|---|---|
| Call `saveEarly` before the execution, not after it | With 25 ms added, on an overloaded machine, a precommit's mean wait fell from 5.7 and 5.6 ms to 3.6 and 3.7. Not kept: for 2 ms, the log would hold blocks that prove invalid |
| Store each batch on arrival, and let blocks refer to it | Not built. It needs a new format, and pruning, repair, salvage and backups that follow references. The certificates would then wait behind the batches, unless those have their own file |
| Sync a certificate alone if a block is queued behind it | Not built. With 25 ms added, there were only a sixth fewer syncs than records, so most certificates already sync alone |
| Blocks in a file of their own, with the commits in a second log | Not built; **the next step**. It alone removes the certificate's wait. A commit already refers to its block by location, but the two files need a recovery that tolerates either being ahead |

## The copies that remain

With 12 validators at 60,000 transfers/s, a transfer allocated about 1,000 bytes. The allocator took 9% of the CPU and the collector 1%; with the backlog of the 120 machines the collector took 5%.

| Share of the bytes | Use | Why it stays |
|---|---|---|
| 34% | `Operation`s, digests and their strings | One transfer in 200 is rejected, so about 40% of batches of 100 reach the general path, and entries depend on earlier ones. Such a batch would be decoded twice. I estimate a gain of at most 5% |
| 11% | Received frames | Messages alias them in queues, relays and backups, so a pool needs a lifetime for each. One mistake would change a verified batch |
| 9% | The batch's own copy | Without it one small pending batch would hold a whole frame, and the pool's limit would not bound its memory |
| 14% | Tables of ID records, results and balance changes | Executions outlive their commit as parents. About 1% of the CPU |

One pointer-free allocation for a batch's operations and strings would hide them from the collector, for about 4% under a backlog. It breaks Go's rules for `unsafe.Pointer`, and
any assignment to a public field would then corrupt memory. It was not built. **Half of the CPU of release 0.3.0 is not in these copies**: all of them together are under a fifth.
