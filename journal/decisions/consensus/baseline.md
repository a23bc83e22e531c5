# The baseline

The baseline is commit `b038131`: the first version that settled transfers from start to finish under
`wickerline bench` with 120 validators on the reference network.

It was not a naive design. The core had heights in flight (three), and votes and batches already went through
site relays, because the all-to-all numbers were known to be out of reach before any code was written
(28,560 messages per height, at about 150 µs each). The simpler designs were added later as switches and measured
against it: see [vote-relays.md](vote-relays.md), [block-routing.md](block-routing.md) and [pacing.md](pacing.md).

Its figures, on one 32-core machine that also ran other work (load average 75 to 80), 20 s each, one run each:

| Rate | Committed/s | p50 | p99 | Longest commit gap | Cores per validator | Peak RSS |
|---|---|---|---|---|---|---|
| 1,000/s | 959 | 864 ms | 1,409 ms | 476 ms | 0.13 | 110 MB |
| 4,000/s | 2,946 | 4,590 ms | 15,474 ms | 6,391 ms | 0.18 | 234 MB |

Neither run had a violation or a pending transfer. At 4,000/s it collapsed for two reasons, each with its own entry:
the scheduler's placement of 120 processes ([shared-machine.md](../testing/shared-machine.md)), and proposals that outgrew the
initial congestion window ([dissemination.md](dissemination.md)). `docs/performance.md` compares it with the present
version on a quiet machine.
