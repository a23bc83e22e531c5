# Fourteen full blocks a second

## Problem

About eleven full blocks committed per second, and 110,000 transfers/s (28 MB/s) needs fourteen. Four cores should carry 220,000/s.
[Orders](orders.md) has the earlier work.

## Method

24 two-core machines in six sites, clients on six more, 8 s of warm-up and 15 s of load. The rate is that of decided batches after the
first 2 s; 1 MB/s is 3,940 transfers/s. A scratch build logged the time of every stage of every height at every validator, and had a
switch for each lever. There were two sets of machines, A and B. In each, the slowest machine executed a block in two to three times
the time of the fastest, and lost up to a tenth of its CPU to other guests. Equal runs differ by 1 MB/s, and by 3 if rounds fail.

In a site of four, the backup copy of a batch is five times the share of a member's bytes that it is in a site of twenty. So the runs
at saturation have `batch_paths = 1`. With the default of that time they gave 24 MB/s in place of 27.

## Each lever by itself

Offered 110,000/s unless stated. Each figure is one run.

| Lever | Set | MB/s without | With | |
|---|---|---|---|---|
| **Selecting on an order's result** (f6f9737) | A | 23.0 | 24.0 | Kept |
| | B, 145,000/s, last code, all 15 s | 25.7, 27.2 | 28.2, 27.6 | |
| **[Batches of up to 48 KiB](batch-size.md)** (9336815) | B | 23.8 | 26.2 | Kept |
| **Eight heights in flight** (7922f82) | A, before the larger batches | 24.0 | 22.2 | |
| | B, after them | 25.4, 22.5 | 26.9, 27.2 | Kept |
| Runs of four heights (14d1fb2) | A, before the larger batches | 22.2 | 25.9 | |
| | B, before them | 23.8 | 24.4 | |
| | B, after them | 26.9, 27.2 | 27.1, 25.1 | |
| | B, 125,000/s | 28.2, 29.1 | 28.6, 29.0 | Removed |
| Two runs in each site (ea0da55) | A | 22.2 | 24.3 | |
| | B | 26.9, 27.2 | 27.3, 27.9 | Removed |
| Execution leaves one core to the event loop (5a76902) | B | 26.5, 26.5, 27.4 | 28.0, 26.9, 27.2 | |
| | B, 125,000/s | 28.2, 29.1 | 27.9, 28.3 | Removed |
| Blocks take no unconfirmed batch in its first 130 ms, not 40 (5a76902) | A; B | 22.2; 23.8 | 22.8; 23.8 | Removed |
| `GOMAXPROCS=4` on two cores | B | 23.8 | 20.9 | |

b5cc1d0 removes the experiments. With the three kept levers, 110,000/s had p99 of 1,649, 1,984 and 2,851 ms, against 8,356 before.
The tail is the busiest firm's, which has 26% of the load among 24; the other sites had 0.9 to 1.8 s.

**Selecting on an order.** A proposer takes as its parent an executed order, or its own block whose proposal is still being synced. It
selects, sends its order and executes, and only the header waits for the parent's proposal. The draft is used only if that proposal
ends with the same execution, so a false order costs two executions. It is also dropped if the proposal comes 200 ms after the draft
is done, or a faulty proposer could make its successor's block stale. The grandparent must have its proposal. I had expected this to
remove an execution from each run. It removes only two syncs, about 17 ms: the receiver must execute the parent in any case. A receiver
takes no replacement of an order, since without one it merely waits for the proposal, as before.

**The window** did not matter while machines stalled for longer than it. Once they did not, a block took 350 ms to decide, so six heights
allow at most 17 a second and any late one stops the proposers. The pace of blocks that are not full still assumes six. W is fixed in the
genesis file, so existing chains keep theirs. The price is two more heights for a governance change and for a restarted validator's fence.

**Longer runs** halve the hand-overs, and that is the largest term of the chain. But the hand-over then took longer (220 against 146 ms), since
a slow proposer was further behind, and 45 heights needed a second round in seven runs. The schedule is also part of the protocol. It cannot follow
the load, because validators ask for skips W + 3 heights ahead, and one firm could switch it by filling blocks.

**The credit target** was not a limit: at saturation every block was full. When the load ends, the busiest firm drains at 7 to 8 MB/s.
I took that for its credit. It is its load quota, which other firms' traffic refills.

## Roofline

One run of two full blocks on set B, offered 125,000/s, with the kept levers. The floor is propagation, and the fastest machine's
execution of 10 ms.

| Stage, ms | Floor | Median | Mean |
|---|---|---|---|
| The proposer selects and executes its first block, and selects the second | 11 | 17 | 27 |
| The second order reaches the next proposer's thread | 42 | 47 | 50 |
| That one finishes the first order, and waits for batches and for earlier blocks | 0 | 27 | 35 |
| It executes the second order | 10 | 14 | 18 |
| It waits for its window | 0 | 0 | 2 |
| Skips of overdue proposers, and the wait for the grandparent's proposal | 0 | 1 | 15 |
| **Run** | **63** | | **146** |

| Limit | Transfers/s |
|---|---|
| The chain at its floor | 260,000 |
| Eight heights at 350 ms each; a chained precommit adds no cycle of its own | 187,000 |
| The chain at its medians | 155,000 |
| The CPU of a fast machine, which is 67% busy at 104,000/s | 155,000 |
| The CPU of the slowest machines, which are 87% busy or stolen there | 120,000 |
| Measured | 109,000 to 115,000 |

So the gap between the medians and the means is the slowest quarter of the machines. Each proposes in its turn, and carries a share of every
block for its site. No change of the chain gained much, because those machines then fell further behind.

A validator takes 7.8 µs per transfer (9.2 with 12 KiB batches), and the virtual network outside it about 6 more.

| Share of a validator's CPU | % |
|---|---|
| SHA-256, which the signed bytes and the state hash fix | 16 |
| Decoding and validating, without that; resolving accounts | 7; 6 |
| Execution and commit, without SHA-256; of that the serial loop 4 | 11 |
| Signatures of votes; of batches | 5; 4 |
| Sockets and TLS | 13 |
| The block log; checkpoints | 5; 3 |
| The API and receipts | 4 |
| The rest: relaying, the mempool, reports, consensus, the collector and the scheduler | 26 |

Outside SHA-256 and system calls, no function of the ledger or the decoder has 2%. Profile-guided optimization gave 2 and 4% in
`BenchmarkFullBlocks`. It was not kept, since it recompiles every dependency in each first build. Direct I/O for the block log, at most 4%, was not built.

## The upper bound of prevotes on the order

A scratch build, never committed, proposed a block without executing it or its parent, and prevoted as soon as the batches were there.
Precommits waited for the execution. It checked no result hash and no quota, so a real implementation can only be slower.

| Offered | MB/s | With prevotes on the order |
|---|---|---|
| 110,000/s, 12 KiB batches | 23.8 | 24.4 |
| 125,000/s | 28.2, 29.1 | 30.1, 28.3 |
| 145,000/s, with public memos to relieve the clients | 29.2, 27.7 | 30.7, 29.2 |

That is 3 to 5% on average, against the 15% that would justify new locks and models. At 125,000/s a run fell from 146 to 114 ms, and blocks were no longer
full; at 145,000/s they were, and the CPU set their rate.

## Four cores

24 four-core machines, clients on six-core machines, offered 220,000/s.

| Threads | Block limit | p50 / p99, ms | MB/s |
|---|---|---|---|
| Two, three runs with one to two execution threads | 6 MiB | 2,202 to 2,811 / 15,450 to pending | 35 to 40 |
| Four | 6 MiB | 691 / 2,513, and 578 / 835 | All of the load |
| Four | 8 MiB | 602 / 1,017 | All of the load |
| Four, of which two execute | 6 MiB | 1,108 / 11,933 | 43 |

**Wrong guess: the serial apply.** I began with a parallel apply in mind. A trace showed the event loop waiting up to 57 ms for a thread on a machine that
was a third idle: the launcher compared one machine's cores with all validators of the network, and set `GOMAXPROCS=2` (fixed by 0c3fe58). Earlier
four-core figures from that launcher probably had two threads too. With four, a validator takes 1.5 cores, and a block of 17,000 transfers executes in 17 ms at the median. The
serial loop is half of that and 4% of the CPU, with Zipf accounts, so no parallel apply was built. In the run that ended with pending transfers, the busiest firm's
validator had fallen behind and the audit could not read its accounts.

## 120 machines

**The target is missed there.** One set of 120 two-core machines, on which 7903b98 had p99 of 3.0 and 7.0 s at 70,000/s, carried at most 21 MB/s, or 84,000/s,
with any build. Single runs of 12 to 15 s:

| Build | Offered | MB/s | p50 / p99, ms | Data frames per second and validator |
|---|---|---|---|---|
| These levers, with backup copies (dcbb9b9) | 100,000/s | 17.3 | 5,254 / 19,656 | 1,033 |
| And a carrier's frames bounded (as in d9c8329) | 70,000/s | 17.3 | 687 / 1,194 | 564 |
| | 90,000/s | 17.5 | 1,973 / 12,613 | 457 |
| And carriers chosen by 20 ms of the signed deadline (not committed) | 70,000/s | 18.2 | 708 / 4,247 | 506 |
| | 90,000/s | 21.4 | 851 / 2,901 | 545 |

I had taken 24 machines for a model of 120, since the chain of proposals is the same. But a site of twenty has twenty carriers that each
write to nineteen members, its certificates have five times the signatures, and the slowest of 120 machines is slower. At 90,000/s a block
took 56 to 79 ms from its arrival to its execution, against about 25 on 24 machines at 110,000/s. I made no stage log or profile on 120 machines, so
that gap is not divided further, and runs of four heights were not timed there.

## 4,000 transfers a second

Means over all validators, from `scripts/show-stages`. The floor is a model of propagation alone, with runs of two and a pace of 48 ms.

| Stage, ms | Floor | 24 machines | 120 machines |
|---|---|---|---|
| From the selection until the proposal arrives: an execution, a sync and the relays | 59 | 71 | 71 |
| Verifying the last batches, and executing | 0 | 5 | 7 |
| Prevotes: a sync and two hops in a site | 107 | 113 | 114 |
| Precommits: the same | 93 | 99 | 102 |
| The rest of p50: to the proposer, the wait for a block, the commit's sync and the client's check | 83 to 89 | 113 | 108 |
| **p50** | **342 to 348** | **401** | **402** |

The floor's range is that of the two runs' loads by site. The run on 120 machines had a p99 of 519 ms. Its 60 ms above the floor are 35 in
consensus and 25 outside it, in many small parts. Nothing was cheap. On 24 machines, two runs each, against 395 to 401 / 506 to 509 ms:

| Change | p50 / p99, ms |
|---|---|
| Six heights in flight | 397 / 508, 402 / 513 |
| No selection on orders | 397 / 504, 400 / 510 |
| A pace of an eighth of the decision time (5a76902): 21 heights a second, not 18 | 400 / 504, 399 / 505 |
| Bundles of 4 ms, not 10 | 400 / 507, 400 / 521 |
| A third of the clients' gap | 397 / 509, 408 / 527 |
