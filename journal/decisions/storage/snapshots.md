# Snapshots and pruning

## Problem

A validator whose blocks are pruned needs the state from untrusted peers. At full size that is 125 GB, so the
download outlasts any one snapshot, and writing a second copy at fixed heights would double the disk.

## Options

These were compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| Every validator exports the state at agreed heights | Any peer can serve any chunk, but each export rewrites everything, and all validators do so at the same moment |
| Serve the latest checkpoint | Free, but it is replaced every 16 s |
| Freeze the state on request, and address parts by content | No cost until asked. Nearly all bytes are sealed ID segments, equal on all validators and at all heights. Chosen |

Content addressing gives resumption without a progress file: a part that is on disk under its digest is done,
whichever snapshot or checkpoint wrote it.

## When to use one

Installation discards the block log, and with it old receipts, so a snapshot is not simply the faster way.

- One peer's claim that a block is pruned would let a faulty peer erase a slow validator's history with a
  perfectly valid snapshot. It takes more than one third of stake.
- For speed alone, the gap must be 10,000 heights and a tenth of the stored blocks. Catch-up ran at 18 times
  the chain's growth, so 10,000 heights take about a minute.
- An archive never skips blocks. It is off by default because its disk grows by about 150 GB a day.

Downloading the skipped blocks afterwards was not built.

## Order of installation

The block log is reset first, and the ledger checkpoint written second. A crash in between leaves the ledger
below the log's base. A damaged checkpoint leaves the same state, so one recovery path serves both. In the other
order the ledger would be ahead of a log that lacks the epoch changes.

That path first demanded a snapshot at or above the log's height. In a stall, the damaged validator may be the
only one with the last block, and would wait forever. It now accepts one from which its log can be replayed.

## Time until a wiped validator votes

The goal is 40 s with 140 million IDs, a snapshot of 7.3 GB. Release 0.3.0 took 118 s with three peers.

    go test ./test/e2e/largestate -run none -bench Wiped -benchtime 3x -timeout 1h -ids 140000000 -peers 3 -network DIR

Two things were the limit. A peer served 24 MiB/s, so three need 96 s. With 19 peers on a busy machine, the installation waited 17 to 20 s
for the one job that indexes the IDs, which has 19 s of CPU and a sync per run. The validator needs 45 s of CPU in all.

| Change | Why |
|---|---|
| Under protocol 5, the peers of a network of up to 9 validators serve sealed parts 2 to 4 times as fast | Their total stays below that of 16 peers. A higher rate for all would let 39 faulty members read gigabytes a second |
| A peer sends its next part while the last is synced, and a late request may catch up by 50 ms | At 96 MiB/s a part takes 35 ms, about as long as its sync |
| Up to four runs are built at once | The merges remain serial, and take 8 of the 19 s |

The ledger is real, and the chain idle. The peers are on loopback, and share one disk and its page cache. The runs alternated.

| Seconds until the first vote | Before (800a5f23) | After (df75e764) | Load average of 32 cores |
|---|---|---|---|
| 3 peers | 113.7, 112.7, 112.3 | 27.1, 25.8, 29.7 | 148 to 221 |
| 19 peers | 28.1, 27.3, 33.6 | 25.9, 23.2, 30.7 | 16 to 30 |
| 19 peers, not alternating | 53, 82 | 63 | 100 to 300 |

The rate factor is the gain with three peers. With 19, the goal was met before, and the other two changes together gained 2 to 4 s, which is within the spread.
Each peer still has one request outstanding, so a validator without peers in its own site gets only 512 KiB per round trip from each.

## Mistakes

- The gap was first taken from any one peer's height. That was safe, since the offer has to be certified, but
  simulator traces showed healthy validators asking a lying peer for a snapshot every two seconds. One peer
  now counts only after 5 s without a block.
- Catch-up first continued during a download. It shared the peers' budgets with the chunks: 190 MB from three
  peers took 7.5 s. With catch-up paused, 192 MB took 3.5 s (one run each, under 25,000 transfers/s).

## Simulator

10,000 seeds, of which one in six prunes early or prefers snapshots, installed 823 snapshots without a violation.
The first mix of faults had installed only 57 in 3,000 seeds, because most runs ended before anything was pruned.
A later 20,000 seeds installed 2,437. One of them (514379, at commit 2f7f9b9) missed the liveness bound at height 4,
with seven of ten firms Byzantine; no snapshot was downloaded in it, and its cause was not established.
