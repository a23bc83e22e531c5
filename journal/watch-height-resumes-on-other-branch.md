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

A bare height is still accepted, with a note: it is how a person starts a stream, and the runbook for forks needs it. The cursor of an entry
is its identifier in statements and the SDKs, so it is unchanged. Without its hash, `watch` checks only that the chain has an entry there.

## Cost

A program that parses a checkpoint's cursor must cut it at `@`.

## Test

`TestCheckpointCursorOfAnAbandonedBranchIsRefused` in `internal/backoffice/watch`.
`TestKnownIssuePositionWithoutABlockHashResumesOnAnotherBranch` shows what remains.
