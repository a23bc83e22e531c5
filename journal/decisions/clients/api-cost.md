# Cost of the API and the SDK per transfer

## Problem

At 4,000 transfers/s over 120 firms most batches hold one transfer, and a certificate of 81 signatures is
5.3 KB. At 60,000 transfers/s a two-core validator has 33 µs per transfer for everything. The API has to be
cheap in both regimes. All figures below come from a 32-core machine that other jobs kept busy (load
average 12 to 200), so they are CPU profile shares rather than latencies.

## Chosen by reasoning, not measured against the alternative

- **One stream per client, rather than one call per batch.** A block's results for all of a client's
  batches share one response and one certificate, and a waiting batch is a map entry instead of a
  goroutine. The unary call remains for curl, on the same code.
- **Range proofs.** A batch's results are consecutive leaves, so two Merkle paths prove them all, and the
  client rebuilds each receipt's path. The response has 3 bytes per result and repeats no operation.
- **Sharing certificate checks per signature.** Caching a verified header would be simpler, but validators
  hold different certificates for one block, and a client would return one that nobody checked, or one
  that it never received. Remembering valid signatures per ballot checks at most 120 per block.

## Profile

`go test ./client -run '^$' -bench Submit -cpu 1 -cpuprofile FILE`: TLS, 120 validators, 250-byte transfers,
saturated. µs per transfer, one run each, from the cumulative time of each goroutine's root function.

| Transfers per batch | Server: read, verify, submit | SDK: queue and sign | SDK: write | SDK: read and verify |
|---|---|---|---|---|
| 500 | 0.9 | 1.6 | not separated | 1.1 |
| 1 | 52 | 23 | 11 | 14 |
| 1, after grouping | 35 | 24 | 11 | 15 |

With one transfer per batch, 44 of the server's 52 µs were one signature check, and each batch also waited
for its own turn of the replica's loop. Now one goroutine reads while another takes everything queued as a
group: one batch verification and one turn. A lone batch is not delayed, but pays one more goroutine
handoff. The gain of the shared turn was not measured by itself.

## What the microbenchmark missed

It has no retries. In `wickerline bench --validators 4 --rate 60000 --duration 8s`, where 1% of rows are
retries, the API's largest cost was fetching the original's block for each one: 13% of all validator CPU in
the first profile, against 3% for reading the submissions. It also runs on the stream's writer, ahead of
other receipts. The first version had charged it to the general read budget, 50% of the time per firm.

A repeat result already proves the outcome and the position, so the original is a convenience. It now has
a budget of 1% of the time with a 100 ms burst: an occasional retry gets the original, and a flood gets
repeats. Alternating runs, CPU seconds in `findOriginal` over four validators:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Shared budget | 1.56 | 1.44 | 1.66 |
| Own budget | 0.58 | 0.78 | 0.67 |

Most of the remainder is the burst, which a run of 8 s does not amortize. Total validator CPU (24 to 28 s)
did not fall visibly in these runs. Blocks were about 150 KB; with 2 MB blocks a read costs more and the cap
should matter more, which was not measured.
