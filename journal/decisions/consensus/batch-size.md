# The size of a batch

## Problem

The SDK ended a batch at 12 KiB, so that it crosses a link within one initial congestion window. A comment said that a larger one
would save under a microsecond per transfer. That counted only the signature. At 110,000 transfers/s a validator handled 2,400
batches a second, and each also costs frames, system calls, packets of the virtual network, a report, and entries in the mempool
and in each assembly. The [slowest machines were out of CPU](full-blocks.md), so this set the highest rate.

## Options

24 two-core machines, offered 110,000/s for 15 s, single runs. The rate is that of decided batches after the first 2 s.

| Limit | MB/s | Cores | p99, ms |
|---|---|---|---|
| 12 KiB | 23.8 | 0.86 | 11,340 |
| 48 KiB, the same binary | 26.2 | 0.81 | 5,313 |
| Later code, 48 KiB, three runs | 26.5 to 27.4 | 0.82 | 1,649 to 2,851 |
| Later code, 120 KiB | 27.7 | 0.83 | 1,144 |

48 KiB takes 14% off the CPU time per byte. The run with 120 KiB is better, but it is one run, and a batch above 64 KiB always waits
for its confirmation. At 60,000/s two pairs gave p50 / p99 of 553 / 837 and 545 / 899 ms with 12 KiB, and 537 / 734 and 559 / 765 with 48.

## The rule

A fixed 48 KiB would send the first batches of a burst over cold connections, at two or three round trips each. So the limit grows
only if the network is busy, which the advertised gap shows, and the firm is too, which its credit shows. At 4,000/s nothing changes.
The TypeScript client is unchanged.

Later the credit alone became the rule, since it grows only with use, and so already shows a warm connection. The gap had kept the batches of the
busiest firm at 17 KiB at 60,000/s. At 4,000/s no firm's credit reaches the 576 KiB from which a batch grows.

An origin used to send a batch above 13 KiB to every site itself. The busiest would then upload its firm's traffic six to twelve
times, so under high load these batches go through the site's collectors like the others. On 24 machines that measured the same
(23.6 against 24.0 MB/s), since each of a site's four members is then a quarter of the collectors. It was not timed on 120.

**What 24 machines hid.** A batch above 13 KiB left its carrier at once, in a frame of its own for each member of the site. That is three
frames in a site of four, and nineteen in a site of twenty. The size was not timed by itself on 120 machines.
