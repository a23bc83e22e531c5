# One rule keeps a member's history complete

## Problem

Tests of 0.4.0 found ten ways to a permanent gap, or to a fault that nobody reported; see `journal/bugs/history/`. The history
was a side effect of pruning: it took the blocks that were about to go, for the participants of that moment, and never looked
back. With 120 validators a block with one entry also cost 5,617 bytes, so the default budget lasted days.

## Decision

Each member lacks a set of heights: those from its admission on that no intact file covers. One writer takes them from the
block log, a renamed data directory or a peer. What none has is a gap in `diagnose`, the alert and `data verify`. The
options were compared by reasoning, and only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| When to save? | At pruning | Rejected. A copy of the history then ends where the peers' blocks end, so any downtime is a gap. It also makes 144 files a day. |
| | At each commit | Rejected. It adds to the commit path, and needs appendable files. |
| | Every two hours, on a quarter of a core | Chosen. A copy stays completable for almost a retention. A segment can now be of an orphaned branch, so its last header is compared with the mountain range. |
| How to fetch? | Extend the backfill | Rejected. It descends while the peers prune from below, and would pass an archive's blocks through the log. |
| | Ascend in chunks, whose last hash the mountain range gives | Chosen. Heights before protocol 5 have no such hash, and are not filled. |
| How to drop certificates? | One certificate and a shared path per segment | Rejected. It changes the response, ages with the keys, and may rest on a block that a fork orphans. |
| | None; the server adds an ancestry proof | Chosen. The encoding is unchanged, so clients of 0.4.0 read it. A block with one of 221 transfers takes 687 bytes. |
| Which budget? | None, but 5% of the disk stays free | Chosen. Blocks wait in the log, so room that returns within the retention loses nothing. |

The server serves only the pruned part of a segment. A first design served all of it, but an index cannot end at a block that
a segment omits, and whole blocks need no trust in the sponsor.

## Costs and limits

- A segment of protocol 6 needs `blocks/mountain-range`. If every node loses the same hashes, its operations have no proof. A segment
  keeps only 8 bytes of each block's hash, so nothing can recompute them once the blocks are pruned. Whole hashes would quadruple the cost of
  a block without an operation, for every member, to survive the loss of one file on all nodes and backups.
- Signatures are kept until protocol 6 is active, since release 0.4.0 could not serve such a segment after a rollback.
- A rebuilt index stores an ancestry proof for each block, which is about 1.3 KB more than a certificate on a short chain.
- A leading gap is reported forever, as on a chain that pruned before 0.4.0. `storage.history_from_height` accepts it.
- 5% of the disk is too little if the load grows, so the history also leaves the room of `disk_budget`. A disk that is smaller than
  that budget has only the 5%, and the warnings `disk_low` and `disk_filling`.
- The effect of the two-hourly pass on latency was not measured.
