# How the benchmark loads, observes and audits a network

## Problem

The load generator shares 32 cores with 120 validators. It must also reach 100,000 transfers/s, run for an hour, and
work on separate machines from which only a few hundred KB each can be collected. Its audit must catch a wrong ledger.

## Decisions

**Replay receipts, not blocks.** Replaying the chain needs every block: 4.5 GB for 180 s at 100,000/s, and a long run
prunes them. It was not built. Receipts give each row's position, and a transfer that moved money twice under one
receipt still shows in the final balances. The gap is a pending row, which may have executed. Only then are blocks
scanned, from the first pending row's height. Each balance is compared with the model at the height at which it was
read, because machines read at different times.

**Compare hashes, not block streams.** Headers are hash-linked, so one status request per validator and second, one
header stream per site and the headers in receipts compare all chains. A generator that only observes one validator
takes 0.01 cores.

**Stream the workload.** Rows are generated again, or read again, on each pass: 560 ns and one allocation per generated
row on a loaded machine. A row's result takes 16 bytes.

**One code path for one machine and many.** Every generator produces a part, and a run on one machine merges a single
part. Results are stored as columns of differences with the receipt's time instead of the latency, since neighbouring
rows share it. For 180 s at 4,000/s on 12 machines, a part was 166 KB for the smallest firm (about 19,000 rows) and
265 KB for the largest (about 230,000).

| Measured on separate virtual machines | Result |
|---|---|
| One generator on one core, 21,700 transfers/s, SDK and TLS included | 0.46 cores, 413 MB, at most 86 ms behind schedule |
| One generator, 4,500 transfers/s | 0.17 cores, 184 MB |
| Merge and audit of 2.4 million rows (on the 32-core machine) | 11 s, 464 MB |

## What was wrong at first

- **No warm-up.** At 60,000/s on 12 two-core machines, p99 was 3,777 ms over 40 s, but 650 to 800 ms in every second
  from the 20th on. The first three seconds committed 73,000 transfers instead of 180,000, and with blocks 90% full the
  backlog took 17 s to drain. Closed congestion windows are the likely cause. The warm-up now ramps up with transfers
  that the ledger rejects. Its gain at that rate has not been measured.
- **The chain's byte rate came from the busiest validator.** A replaced machine decided 1,263 blocks a second time, and
  the report showed 1.2 copies of transfers per site instead of about 2. It now uses the median validator.
- **`late-proposal` nearly outlasted the final 30 s wait.** Its load equals the chain's capacity, so a failed round's
  backlog drains only after the load ends. All versions had no violation and no pending row:

| Fault | Second site delayed | Batch gap | Validators | Heights with several rounds | Split rounds | Last receipt after the load |
|---|---|---|---|---|---|---|
| 60 s | every 12 s | 200 ms | 12 | 12 of 39 | 23 | 26 s |
| 60 s | every 20 s | 200 ms | 12 | 9 of 39 | 8 | 25 s |
| 40 s (chosen) | every 20 s | 500 ms | 24 | 8 of 33 | 11 | 16 s |

The guess that the second site caused most of the backlog was wrong: delaying it less often changed nothing. The logs
show rounds that fail whenever a validator of the farthest site proposes. The longer batch gap is for 120 firms, whose
signatures at 200 ms would by calculation exceed the block's capacity by 4% without any fault.
