# Repairing and backfilling the block log

## Problem

After bytes in a sealed segment were flipped, b0af144 answered `statement --timeout 4s` never, logged an error for each
retry, and `diagnose` said "No problem found". A validator that joined by snapshot never got the earlier blocks, so
replacing every disk in turn lost every older receipt.

## Where fetched blocks go

| Option | Why not, or why |
|---|---|
| Patch the segment in place | A block's bytes are the same everywhere, but its certificate is not: validators hold different signers, so a peer's commit record has another length |
| Rewrite the segment | The next segment refers into it by offset and checksum, so both would have to change atomically. Backfill would need segments that grow backward. |
| Cut the log at the damage, as start-up does for the tail | Discards up to a week of good blocks, and marks the signing log lost |
| **Extents beside the log** | One mechanism for both needs. The log's format and its write path are unchanged, and a damaged extent is repaired by another. |

The price is that damaged bytes stay on disk until their segment is pruned.

## How they are verified

Catch-up could not be reused. It transfers a block and its certificate, and derives the results by execution, which needs
the state of that height. Repair transfers the results too, and checks them against the header's root.

A certificate alone is not enough for an old height, since the keys of a past epoch may have leaked. So blocks are
fetched downward, and each must hash to the parent hash of a block that is already stored. The certificate is verified as
well, because it is served to clients. The last block cannot be repaired until it has a child.

## Where it runs

Beside the replica, not in it. It needs no consensus state, reads the disk and verifies signatures for hours, and must
not take the consensus thread. The cost is that the simulator does not run it; its tests use a simulated clock instead.
Release 0.1.0 treats an unknown frame as misbehaviour, so support is negotiated by ALPN and not by the protocol version.
A chain that has not activated protocol 2 is thus repaired too.

## The scan's rate

A week at 4,000 transfers/s is some hundreds of gigabytes. A fixed rate that covers that in a day would, with 120
validators on one disk, read about 500 MB/s. So the rate is 128 KiB/s, and rises only if a pass would exceed a day. (The first
choice, 1 MiB/s, still read 100 to 340 MB/s there.) A pass
starts at a random height; from the base, a validator that restarts daily would never reach the newest blocks.

## What the tests showed

- The first test of successive disk replacements never backfilled, although `snapshot_gap` was 20: on a short chain the
  wiped validator got every block before a snapshot was chosen. The test now imports a snapshot file.
- Opening a log repairs it, so `data verify` would have cut the damage that it was asked to report. It runs the
  production code on a copy-on-write overlay in memory, which also lets it read a read-only backup.
- The runbook's test failed now and then under load, for two reasons. Both showed in 15 runs with the first fix reverted.
  In two, `data verify` blamed the intact index before a missing segment, unless a later block happened to be stored in that
  segment; it now names the missing one. In one, a stall had left a segment with a single commit. One flipped byte in 5,000
  hit only blocks that the next, deleted segment commits, so nothing named it. The test now hits every commit record there.
