# An ID record that is destroyed on every validator

## Problem

[Merging copies](../../bugs/storage/id-segment-damaged-on-every-validator.md) cannot restore a record that is damaged on all of them. A lookup of that record was worse than
reported. Every validator executes the same block, so each ended its process and **deleted the segment**, with all its intact records. That happened even for one flipped
bit, which the checksum can correct, and the message named only a file.

## Options

Only the last row was built. The others were rejected by reasoning, not by measurement.

| Option | Result |
|---|---|
| Keep an older checkpoint, and replay from it | A segment lives for the whole ID retention, so the checkpoint must be as old. The replay looks up the IDs of the period before, so those must stay too. That doubles the ID log of every validator, with a second set of runs, and the replay takes as long as executing a week. It fails if the same fault has hit an older segment. An archive has this for free from genesis, which `TestDamagedFileNeverGivesAWrongAnswer` covers. |
| Derive the record from its block, and check it by the segment's digest | It works for a plain record. Bindings, renewals and migrated cancels depend on the state before their block, so it needs a second copy of the executor's rules for five protocols. |
| Continue, and treat the ID as unused or refuse it | Rejected. The first pays twice. The second makes a block's results depend on local damage. |
| Stop, keep the file, and say what to do | Chosen |

## Decision

A lookup renames the segment to `NAME.damaged`, and its error names the record and the runbook. The next start corrects single flipped bits, and checks the result by the
digest. Otherwise it replays blocks or asks for a snapshot, as before, and `diagnose` says why. A segment is immutable and named by its digest, so the file from any backup of any node
restores the checkpoint.

## Limit

If no validator, backup, snapshot file or archive has the record, it is lost. Snapshots fail until its segment expires, and a block that looks it up stops the chain.

Tests: `TestLookupOfADestroyedRecordKeepsTheSegmentAndABackupRestoresIt`, and in the simulator
`TestIDRecordThatIsDestroyedOnEveryValidatorFailsExportsAndLeavesTheChainRunning`.
