# The backlog of a site that returns

## Problem

On one machine, a crawling site cost the others nothing at its onset and little while it lasted. Two seconds after the heal their
p99 rose to 2.7 s, with no failed round. The site's 20 clients each had the initial [credit](credit.md) of 68 KB, which together is
8,000 transfers/s before any credit grows. The whole backlog entered in 2.5 s, the machine had no spare CPU, and the queue formed
inside consensus, where every firm waits in it. The congestion detector needs 8 slow heights and leaves at least one full block.

## Options

| Option | Verdict |
|---|---|
| Shrink the target sooner and further | Not built. Fair shares would cut the busiest healthy firms to the level of the returning ones, and they are a third of all transfers. |
| A fixed slow start for old operations | Not built. Without feedback a long backlog still saturates the machine, and a short one waits for nothing on separate machines. |
| The SDK sends new operations ahead of its backlog | Not built. It reorders one firm's payments, and the backlog costs the same CPU. |
| A limit by delay, for signers with old operations only, while the CPU is short | Built. |

The limit starts at one batch. It grows by an eighth per interval while the last two heights took at most 150 ms longer than usual,
and falls by a sixth otherwise. A floor grows by 16 KiB a second, because an adversary or a slow machine can keep heights slow for
good, and the busiest firm must still outrun its own new transfers. The age is the client's claim; a false one gives a signer only
the credit that it had anyway.

## Measurements

`crawl-site`, 120 validators on 32 cores beside other work, data in memory, one run each. The first two rows also differ by the
socket changes of [cpu](../testing/cpu.md), so the gain of the limit alone is not separated.

| Run | Covered p99, ms | Worst second | Backlog drained after |
|---|---|---|---|
| asia-south for 40 s of 70, no limit | 1,963 | 2,691 | 7 s |
| The same with the limit | 1,445 | 1,923 | 9 s |
| na-west, the busiest site, for 120 s of 160, with the limit | 1,140 | 1,645 | 21 s |

In the second run the heal had also started [redundancy](dropping-relays.md), and the first slow second came before the backlog.
