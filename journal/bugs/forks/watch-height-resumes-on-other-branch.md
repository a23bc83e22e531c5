# A checkpoint's cursor resumed on another branch

Case: `watch-height-resumes-on-other-branch`. Found by an independent test of reconciliation, by a model.

## How it showed

A consumer stored the cursor of a checkpoint line, a bare height. The network went back to an earlier copy and committed other payments.
`watch --after` continued from that height, and omitted 24 to 28 credits.

## Cause

The branch was checked only if the consumer added the line's `block_hash`, or if the cursor named an entry that could be looked up.

## Fix

A checkpoint's cursor now includes the hash, so storing the cursor alone is enough. A consumer that also appends `block_hash`, as
documented, keeps working.

A bare height, or the cursor of an entry, does not name a branch. `watch` therefore records the hash of each block that it prints, in the
user's cache directory, and checks such a cursor against it. It keeps the first hash of a height, since a second consumer may still hold a cursor of
that branch; the refusal gives the argument for the kept one. The height before a fork has one hash, so the runbook's step is unchanged.

## Rejected

- Refusing every cursor without a hash closes the gap on every machine. But it stops each consumer that stores only the cursor, and each start at a
  statement's height, on chains that never fork.
- The record first lay beside the profile's cache file. There a second profile did not see it, and it went back with a copy of a devnet's directory.
- A hash in every entry's cursor would break its comparison with the cursors of statements and the SDKs.

A network that goes back to an earlier copy leaves no trace on the chain. So nothing can check a bare cursor on a machine that has not printed it,
and `watch` only prints a note there.

## Cost

A program that parses a checkpoint's cursor must cut it at `@`. The record is a sparse file of at most 40 MiB.

## Test

`TestCheckpointCursorOfAnAbandonedBranchIsRefused` and `TestPrintedCursorOfAnAbandonedBranchIsRefusedWithoutItsHash` in `internal/backoffice/watch`.
`TestKnownIssueCursorOfAnotherMachineWithoutItsHashResumesOnAnotherBranch` shows what remains.
