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
