# Status lookups in old blocks

## Problem

A firm resolves its unknown IDs in any order. Each lookup decoded and hashed the whole block of its receipt, about 7 ms for 5,000 operations, and the block log's cache of 24 MiB
held six such blocks. Cancels had the same cost until their result named the original's kind. Slow answers were also hedged, so all four validators did the work, and a program with more than 256
concurrent lookups got refusals.

## Options

| Option | Verdict |
|---|---|
| A larger cache of decoded blocks | Every validator would pay for it always, since commits fill it too |
| Let concurrent lookups of one height share a read | About seven times as fast by calculation, and nothing for a sequential program |
| Store each block's tree on disk | 64 more bytes per operation forever, for a rare read |
| **A cache that only lookups fill, with the tree and the encoded batches** | Chosen. 64 MiB hold about 200,000 operations, and a receipt decodes one batch |

The Go SDK also keeps at most 112 lookups in flight, and waits up to 1 s before it hedges against a validator that answers its other reads.

## Measurements

Four validators on loopback with blocks every 2 s; about 75,000 transfers, then 10,000 of them in random order. One run each, on a machine with a load average of about 100.

| Calls | Before | After |
|---|---|---|
| Retries | 2,371/s | 1,314/s |
| Cancels | 1,692/s | 1,649/s |
| Lookups, all at once | 115/s, and 7,574 failed | 2,960/s |
| Lookups, 64 at a time | 94/s | 3,035/s |
| Lookups, one at a time | 68/s | 421/s |
| Validators' processor time per answered lookup, 64 at a time | 16 ms | 0.37 ms |

Retries and cancels take two to four blocks, so their rates are coarse, and this change does not touch them. Lookups across far more than 30 full blocks still decode a block each.
