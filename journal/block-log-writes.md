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
