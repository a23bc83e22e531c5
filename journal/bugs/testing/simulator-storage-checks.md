# The simulator excused the loss of blocks

The simulator passed while [snapshots](../storage/snapshots-keep-blocks.md) and [damage](../storage/damage-keeps-blocks.md) deleted committed blocks: no check
remembered what a disk had held. It now records each committed block of each honest disk, archives and damaged machines included. After a
removal or a cut, before new damage, and at the end, a copy of the disk loses power and must hold them all. A block is exempt only if it is older than
both retention periods by that machine's clock, or if the flipped bit lies in a frame or a file of restored blocks that names it.
The mutation `snapshot-discards-blocks` shows that the check can fail.

| Excuse | Now |
|---|---|
| After one damaged file, any exit | Only an exit that reports a damaged ledger file, which is how a lookup starts the rebuild |
| After one damaged file, any failed read | Only that error, or the read of a block in a damaged frame |
| After one damaged file, no check of retention | Stored blocks are always checked, and locked blocks once the machine votes normally |
| An operator turned off an archive that was behind | Removed: the archive takes a snapshot |
| One copy of the epoch changes was never damaged | Removed, and one fault damages both |

One excuse stays. A damaged machine need not be able to export a snapshot without peers: a damaged ledger over a pruned log has no local
source, and the machine counts toward the fault limit.

The first version of the check used the clock's present reading. One seed of 8,000 then reported a block that was 7.9 s old under a retention of 2 s,
because a fault had just set that clock back. The latest reading of the clock, used next, let one forward step excuse early pruning for the
rest of a run, as an independent test of these fixes, by a model, pointed out. The check now uses the latest time that the clock and the chain had both reached.

With both copies of the epoch changes lost, the model of repair reported an honest peer's block of an epoch that the validator did not know yet
(seed 7310693 at 3dc65fc). The real service only rejects that answer and retries, and so does the model now, for exactly those blocks.
