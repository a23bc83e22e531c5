# Earlier releases take a snapshot's gap for damage

**Found by** an independent test of the operators' tools, by a model. Examined on real processes.

A validator of this release had blocks 1 to 75, a gap to about 195 that no peer could fill, and later blocks. It was then rolled back. Every third height was read through the API.

| Step | 0.2.0 | 84036ec |
|---|---|---|
| Start, kill and restart, upgrade again | No block lost. It votes, and reports `blocks_damaged` for the gap. | The same |
| `data verify` | Reports each height of the gap | The same |
| Retention of 60 s | Pruned on time once the gap had expired | The same |
| One flipped bit in `ledger/checkpoint` | Cut the log at the gap, lost its signing log, took a snapshot and deleted the rest. Blocks above the gap returned from peers; 1 to 75, which only it had, were lost. | Took a snapshot. Blocks 1 to 75 were lost in one of two runs. |

So the rollback alone loses nothing. But those releases cannot rebuild a ledger across a gap, and [their snapshots delete blocks](snapshots-keep-blocks.md). That entry also has the gap at which their pruning stops;
this one was too short for it. By reading, 0.2.0 cuts the log at a filled gap too, since it checks only that the segments are contiguous.

**No fix seemed possible** ([one was found](../../decisions/protocol-5/upgrade-only-protocols.md)): the faults are in the released programs, and avoiding gaps would mean deleting the blocks below them here. The changelog's upgrade steps say to copy `data/` before a rollback.
