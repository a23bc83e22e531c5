# A restored signing log

## Problem

The first design treated every start alike, on the premise that a validator cannot tell a restored disk from an intact
one. It relied on peers to show a vote that the log lacks. The black-box audit broke that with four validators: take a
backup, let the chain stall while the validator votes, kill all, restore, start a bare quorum. No running peer held the
later votes, the chain needed the validator, and it resumed from the old log: 14 double signatures in 2 of 2 runs. Only
a sentence in the runbook covered the case.

## Options

| Option | Finds | Cost | Result |
|---|---|---|---|
| Never resume without an operator | Everything | Every whole-network restart needs a third of the firms to act | Rejected, not built |
| A round trip to peers before each vote | Everything | One more round trip per step | Rejected, not built |
| Peers persist others' votes | Votes that reached a peer that returns | More synced bytes on the critical path | Rejected, not built |
| The log records its own inode and birth time | `cp`, `rsync`, `tar`, backup agents | One `statx` per rewrite | Chosen |
| A vote count outside the data directory | In-place overwrites, snapshots of the data volume, a backup of an unused log | One unsynced 45-byte write per sync | Chosen as well |

The last two fail in different cases: a copy of the whole home includes the watermark but changes the inode, and a volume
snapshot keeps the inode but not the watermark. Neither cost was measured separately.

Details that decided the form:

- The identity is written into the temporary file before its rename, so a crash during compaction leaves either file
  with its own identity.
- The device number is left out, because a reboot can change it. The inode number alone is weak, since ext4 reuses it
  after `rm` and `cp`; the birth time covers that. It is compared only if both sides have one.
- The watermark is written after the log's sync, so it is never ahead of an intact log and needs no sync. A test cuts
  power at every write with a watermark that keeps all its writes; the log never opens as lost.
- A log with no vote and no floor is not bound, so that a generated home can be copied to its machine.

The price: a validator moved by a file copy during a stall now needs `accept-signing-loss`. That command used to discard
the log. It now keeps the votes and locks, which makes it harmless for an up-to-date copy.

It also broke a copied devnet, whose validators all waited for each other. `wickerline devnet` now adopts the logs if every
one of them is a copy; the watermarks still apply.

A rollback of the whole machine stays undetectable. The simulator has all three kinds of restore, and excused a double
signature only after that kind or after a copy of an unused log, until the [round fence](../consensus/round-fence.md) closed that case.

## The end of the lost state was not durable

The same audit found a permanent stall in 2 of 8 runs, with less than a third of stake ever faulty at once. Clearing the
lost mark rode on the next vote's sync, while the status already said "signing". A kill in that window brought the mark
back, and with one other lost log the chain halted. The replica now syncs at once, and logs and reports only afterwards.

In that stall the intact validators served no reads after a restart, because lost peers do not answer a rejoin request.
Counting lost peers' heights toward a *fence* would be unsafe. For reads it is enough that a quorum, lost peers included,
is level, and that intact responders exceed one third.

## A restored validator that seemed never to propose

At commit 16b9ab2 the scenario that restores a snapshot near a membership change counted 0 blocks of the restored
validator, which looked like a permanent exclusion. It was not. The wipe hit the validator just before its turn at height
15, that round failed, and peers reported it unfit for 20 s. The 150 counted blocks took 12.5 s. In a longer run the
exclusion ended at height 232, 20.1 s after the failure, and the validator then proposed 57 of 368 blocks, with 3 of 27
units of stake. Commit 89953ae starts the count after that period and keeps the threshold. It also stopped hiding the
restored validator's own proposals, so a separate scenario now checks that a suspension ends.
