# 120 validators on one machine

## Problem

The first run at 4,000 transfers/s had a p99 of 15 s while a fifth of the cores were idle. A sample of the run queues
showed 49 runnable threads on one core and none on several others: this kernel packs threads that wake each other.

## Placement

One quiet 32-core machine, one 15 s run each. The first row was also the machine's first run, which is slower (below).

| GOMAXPROCS | Cores allowed | p50 / p99, ms |
|---|---|---|
| 2 | all | 2,512 / 5,851 |
| 1 | all | 735 / 1,131 |
| 1 | 1 | 631 / 891 |
| 2 | 1 | 584 / 1,051 |
| 2 | 2 | 639 / 2,517 |
| 2 | 4 | 639 / 1,053 |

The launcher now keeps each validator on one core, and gives a site's validators different cores, since they are busy
at the same moments. A validator that is not ready may use any core. The validator itself knows nothing of this. The p99s
above include failed rounds in the first seconds, before the benchmark waited for every validator to sign.

## Where the CPU goes

The machine stays about 85% busy, and every stage of a height is stretched by waiting for a core. In a validator,
signature checks take 43% (batches 30%, votes 13%), system calls 10%, execution 10% and decoding batches 7%.

| Change | Effect |
|---|---|
| Batches wait up to 150 ms instead of 50 ms for a proposal's packet | 6,912 to 4,787 messages per height; p50 764 to 541 ms, but the first of these was a cold run |
| Bundles every 20 ms instead of 10 ms | 4,787 to 4,047 messages per height; no gain in latency in two comparisons, so not kept |
| The SDK's gap between batches follows its latency | By arithmetic, 2,500 to 1,700 signatures a second; not measured alone |
| A heap ballast of 96 MB | RSS 120 to 290 MB. Reduced to 24 MB, for RSS 165 MB with the same warm latency |

**The first run on a fresh virtual machine is slower**: p50 680 to 780 ms, with 30% of the CPU in the kernel instead of
20%. I attribute it to first touches of guest memory. Its p99 was 1,720 to 1,860 ms with the large ballast, 1,199 ms with
the small one (and other changes), and 1,038 ms once the block log stopped filling the page cache. The kernel's share
fell only from 32% to 29%, so that explanation is at most partial.

## Not built

[cpu](cpu.md) continues this entry, and has since built the first of these.

- **Signature checks with AVX-512 IFMA** might be five times faster and would remove most of the overload. No well-kept Go
  library has them, and hand-written field arithmetic is a poor risk in the code that decides who may move money.
- **Checking each batch at only some validators** needs more than two thirds of them per batch to stay safe, so it saves
  a third of 30%.
- **Chaining a client's batches by hash**, so that one signature covers its earlier ones in the block, would save about
  15% and make validity depend on which batches share a block.
