# The format of the block log and the signing log

## Problem

After a power loss the end of a log may be garbage, and cutting it is correct. Cutting a synced vote is
not: the validator would forget it and could sign a conflicting one. Recovery has to tell the two apart,
with one sync per group of records, while clients control most bytes of a block.

## Options for telling a torn tail from damage

These were compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| A checksum per record; a valid record after an invalid one means damage | Wrong. The records of one sync reach the disk in any order, so a plain power loss would look like damage. After a power loss on all validators, all logs could be marked lost at once, and then nobody may answer or sign. |
| A synced "committed length" in a second file or a header | Exact, but two ordered syncs per group. |
| One frame per sync, with a checksummed header | One sync. Only the last frame can be torn. Chosen. |

Three additions followed from working through the cases:

- If the header of a torn frame is lost, recovery searches the payload for a later frame, and a client
  could put one in a memo. Each header therefore starts with a secret 64-bit salt.
- Damage to the *last* synced frame has no frame after it. An unsynced empty frame after each sync covers
  that case, for one 20-byte write. The next frame overwrites it; appending after it instead would leave
  two unsynced frames, and reordering would again look like damage.
- Syncing at open is not enough after a failed sync. Linux marks the pages clean, so the next process
  reads the frame, syncs successfully, and still loses it at the next power loss. `disk.Memory` models
  this, and open writes a last frame without an end marker again.

## Tentative blocks at a segment boundary

Copying them into the new segment makes segments self-contained, but with three 2 MB blocks in flight it
rewrites 6 MB of every 64 MB, on the path of a precommit (computed, not measured). The new segment
lists their locations instead. The cost is one rule in pruning: the base of the log is above the highest
height that its first segment inherits.

Validators store the same bytes, so they would all rotate at the same height and a whole quorum would
wait for the four extra syncs together. The salt varies the limit between 48 and 64 MiB. The gain was
not measured.

## Measurements

`go test ./internal/store -run '^$' -bench . -benchtime 2s -count 3`, 32-core EPYC guest, ext4 on a
virtual disk, other work running:

| | Three runs |
|---|---|
| Commit and sync of a 100 KB block, rotations included | 0.86, 0.75, 0.69 ms |
| The same for 2 MB | 10.6, 6.0, 5.9 ms |
| Open with a full 64 MiB segment in the page cache | 18.3, 18.8, 18.1 ms |

## Not done

A damaged block in an old sealed segment fails its reads and is not fetched again. Cutting the log there
would discard days of valid blocks for one bad sector.
