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

## Beside retries, in both SDKs

The aim is that cancels and lookups run at least half as fast as retries. Seven validators ran on loopback with TLS and blocks on demand. After 30,000 transfers (TypeScript: 15,000), a new client made each
call for settled IDs in random order. These are calls a second in three runs, at a load average of about 150 from other work.

| Client | Concurrent calls | Retries | Cancels | Lookups |
|---|---|---|---|---|
| Go | 64 | 1,626; 1,067; 1,407 | 1,618; 911; 1,809 | 2,545; 1,151; 3,108 |
| Go | 10,000 | 18,114; 15,840; 25,350 | 19,119; 17,111; 30,590 | **1,560; 1,843; 3,411** |
| TypeScript | 64 | 791; 956; 1,594 | 1,222; 802; 917 | 564; **291; 524** |
| TypeScript | 5,000 | 1,761; 1,246; 2,420 | 3,230; 1,511; 5,092 | **415; 335; 722** |

Cancels meet the aim. Lookups miss it where the figures are bold. Retries share one request and one signature among up to 2,048 operations, while each lookup is a request, and a validator runs one costly
read of a signer at a time. In three faster runs, Go reached 8,700 to 10,500 lookups beside 48,000 to 60,000 retries. The TypeScript client is limited by its own thread.

`FindConsumedIDs` is the call for many IDs: 161,000 to 413,000 a second in those runs, with positions but no receipts. A call for many receipts would need a change of the API, and was not built. Nor was
reading whole blocks in their place, which would download every other firm's operations.

The TypeScript client had no bound on concurrent lookups. With 5,000 at once it made 67, 207 and 264 a second, and in the first of these 4,272 failed. It now keeps 64 in flight, and remembers 512 verified commits
instead of 16. The two changes were not timed apart.
