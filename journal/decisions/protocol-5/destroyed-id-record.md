# An ID record that is destroyed on every validator

## Problem

[Merging copies](../../bugs/storage/id-segment-damaged-on-every-validator.md) cannot restore a record that is damaged on all of them. A lookup of that record was worse than
reported. Every validator executes the same block, so each ended its process and **deleted the segment**, with all its intact records. That happened even for one flipped
bit, which the checksum can correct, and the message named only a file.

## Options

The second and the last row were built. The others were rejected by reasoning, not by measurement.

| Option | Result |
|---|---|
| Keep an older checkpoint, and replay from it | A segment lives for the whole ID retention, so the checkpoint must be as old. The replay looks up the IDs of the period before, so those must stay too. That doubles the ID log of every validator, with a second set of runs, and the replay takes as long as executing a week. It fails if the same fault has hit an older segment. An archive has this for free from genesis, which `TestDamagedFileNeverGivesAWrongAnswer` covers. |
| Derive the record from its block, and check it by the segment's digest | First rejected as a second copy of the executor's rules, and built later. It need not be complete or even right, since the digest decides. Batches, IDs and keys follow from a block's operations and results. |
| Continue, and treat the ID as unused or refuse it | Rejected. The first pays twice. The second makes a block's results depend on local damage. |
| Stop, keep the file, and say what to do | Chosen |

## Decision

A lookup renames the segment to `NAME.damaged`, and its error names the record and the runbook. The next start corrects single flipped bits, and checks the result by the
digest. Otherwise it replays blocks or asks for a snapshot, as before, and `diagnose` says why. A segment is immutable and named by its digest, so the file from any backup of any node
restores the checkpoint.

## Rebuilding from blocks

The first version called every such record lost, which an independent review of the known issues, by a model, showed to be untrue of a payment's record.

A damaged sequence has an intact neighbour, which names a block. `deriveRecords` lists that block's records, and the sequence is replaced by those that follow the
neighbour, or precede it. A segment states neither its log nor its protocol, so all nine combinations are tried against its digest. This runs at a start, and after a
peer's copy has not completed the segment. The block log now opens before the ledger for it.

## Limit

The records of legs, returns, second IDs of an alias, links and renewals depend on the state before their block, and are not derived. Nor is a sequence whose two
neighbours are such records, or whose block is pruned, which a permanent cancel's soon is. If no validator, backup, snapshot file or archive has that record, snapshots fail
until its segment expires, and a block that looks it up stops the chain.

Tests: `TestLookupOfADestroyedRecordKeepsTheSegmentAndABackupRestoresIt`, `TestRestartRebuildsDestroyedRecordsFromTheirBlocks`,
`TestKnownIssueDestroyedRecordOfALegIsNotRebuilt`, and in the simulator `TestIDRecordThatIsDestroyedOnEveryValidatorIsRebuiltFromItsBlock`.
