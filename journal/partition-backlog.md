# The backlog after a long partition (unsolved)

## Problem

`partition` stops the chain for 120 s, so 480,000 transfers wait at the heal. With 120 validators on one 32-core machine the
first commit comes within a second, no answer is wrong, and then the network nearly stops for 35 s.

| Commit | Partition | Pending at the end | Copies into each site |
|---|---|---|---|
| 45c17c7 | 60 s | 0 of 400,521 | not recorded |
| 27cc525 | 120 s | 189,774 of 640,260 | 27.8 |
| 92cbb8e | 120 s | 281,064 | not recorded |
| 8a1a5e4 | 120 s | 86,416 | 26.2 |

## A wrong guess

The copies pointed at the rule that spreads a bundle again when it arrives over a slow link, which could repeat without end.
That loop was real and `92cbb8e` closed it, but the copies stayed at 26.

## What the last run shows

- From 130 s to 165 s the chain went from height 107 to 111, and heights 110 to 112 each needed round 2.
- No core was idle, and up to half of the time was in the kernel. The link emulator ran 107 ms late on average and dropped
  87,427 packets, so the network itself was not normal.
- The largest mempool held 57 MB. Few batches were fetched (224 per validator), so the traffic was pushed, not pulled.
- From 170 s, ten seconds after the load ended, it drained at 11,000 to 27,000 transfers/s.

## Hypothesis, not tested

It is a retry storm. Clients that get no result fail over and sign again; a validator spreads a resubmitted batch again even if
it holds it; and each validator repeats its own pending batches. Batches expire by block time, which stands still during the
partition, so old copies stay in the mempool. All of it crosses the links at once after the heal, and slows the heights that
would end it. The 60 s run that drained also had a smaller mempool (5 blocks instead of 12), so its length is not the only
difference.

Next steps: run it on separate machines, to separate the product from the emulator; count the bytes by cause; limit the rate
at which a validator spreads batches again to a share of what blocks commit; drop batches whose deadline has passed on the
local clock.
