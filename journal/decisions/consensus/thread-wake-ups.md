# Waking threads

## Problem

At 4,000 transfers/s a validator of 24 took 0.47 cores, and switched threads 6,500 times a second. `perf`, which unlike Go's profiler sees the kernel and the runtime's
own threads, put a third of the CPU into that: 76 ms/s in the runtime's monitor thread, 58 in waking and parking threads, and 29 in `epoll`.

Three things wake a thread. While a processor is idle, the runtime wakes one for each goroutine that becomes runnable, so for each frame and job. Each ordinary system call wakes the
monitor thread, which then polls every 20 µs. And each Go timer wakes that thread too. A switch so costs about 25 µs in these virtual machines. Busy machines hide all this, which is why
[split runs](../testing/cpu.md#wake-ups) had shown only 5%, and the raw calls had been [removed](own-signature-code.md).

## Each change by itself

Cores per validator in alternating runs of 8 to 10 s, on a dedicated 32-core guest without IFMA. Each group of rows had its own guest. The p99 at 4,000/s was 481 to 512 ms in the first two groups, whatever the variant.

| Change | 24 validators, 4,000/s | 12 validators, 60,000/s | Its p50 / p99, ms |
|---|---|---|---|
| Before (c494fc93) | 0.53, 0.47, 0.47 | 0.69, with the guest's first page faults | 487 / 735 |
| Raw calls on the peer and API sockets | 0.39, 0.41 | 0.53 | 474 / 660 |
| And one thread | 0.33, 0.34, 0.33 | 0.43, 0.46 | 488 / 676, 489 / 660 |
| | | | |
| The same, with the thread count following the load | 0.360, 0.328, 0.338 | | |
| And [key tables](key-tables.md) | 0.285, 0.294, 0.316 | 0.439 | 485 / 708 |
| Those with huge pages for the heap; not kept | 0.287, 0.286, 0.286 | 0.440 | 479 / 694 |
| Those with profile-guided optimization; not kept | 0.291, 0.306 | 0.406 | 487 / 678 |
| | | | |
| Key tables again; the host withheld CPU time in the first two rounds | 0.373, 0.303, 0.298 | | |
| Larger tables, reused goroutines, one encoding per bundle, raw `TCP_INFO` | 0.302, 0.324, 0.288 | | |
| And a timerfd for the event loop | 0.312, 0.297, 0.263 | | |

The last two rows are within the noise. In profiles the timerfd and the raw `TCP_INFO` took the monitor thread from 8.6% to 6.0%; on a saturated machine a split run showed no gain. The other three were each
1 to 2% of a profile, and were not timed apart. Profile-guided optimization left the stages of decoding and execution as they were, so its one lower figure is probably noise, and it would
compile all packages a second time for the tests that build the program. I had expected 5% from it and from huge pages.

## When one thread is enough

| Option | Result |
|---|---|
| The loop polls its sockets itself, with all threads available | Not built. It needs TLS reads that never block, and jobs, timers and the API would still wake threads. |
| Always one thread | No. A peak or a catch-up could use only one core. |
| **`GOMAXPROCS` follows the process's CPU time, sampled every 50 ms** | Chosen. One thread below 0.55 cores; all after one sample above 0.9, or a mean above 0.6. |
| CPU time alone | Not enough: where the host takes half of a core, a saturated thread measures 0.5. Samples that are repeatedly 3 ms late therefore select all threads for 10 s. |
| Telling the runtime that a sync will block, through its internal `entersyscallblock` | 0.33, 0.34 and 0.33 cores, against 0.33 without it, and the same latency. Not kept. The first two runs at 60,000/s above had it. |

A job without system calls can hold the only thread for up to 70 ms: the monitor thread sleeps until the next sample, and then allows it 10 to 20 ms.

**What it costs.** Two networks of 12 validators side by side, one with a fixed count of two threads:

| Scenario | Fixed: cores | p50 / p99, ms | Following the load: cores | p50 / p99, ms |
|---|---|---|---|---|
| `burst`, from 20,000/s to 80,000/s for 4 s | 0.58, 0.50, 0.52 | 619 / 3,132, 464 / 930, 478 / 942 | 0.55, 0.44, 0.46 | 617 / 2,616, 476 / 858, 489 / 977 |
| `late-proposal`, full blocks every 2 s | 0.099, 0.092 | 2,277 / 10,098, 2,295 / 12,553 | 0.078, 0.071 | 2,263 / 10,595, 2,418 / 11,993 |

So one thread adds 11 to 15 ms to the median between 20,000 and 60,000/s, since a block's execution then delays the loop, and nothing at 4,000/s. The p99 shows no difference. The peak RSS is the same.
A start always has all threads, and a replay or a download saturates one at once; the time of a recovery was not measured apart.
