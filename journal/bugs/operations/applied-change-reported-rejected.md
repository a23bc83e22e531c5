# An applied change was reported as rejected

An independent test of the operator's tools, by a model, found `applied-change-reported-rejected`.

**How it showed.** `governance submit` applied a vote with three of four signatures. Run again with the fourth, or by another member, it reported `invalid_change`.

**Cause.** The operation's ID was a hash of the payload, signatures included, so the repeat executed under a new ID. The ledger rejects an applied change like a malformed one.

**Fix.** The ID follows from the change's digest. The command looks it up for its own firm and then for every member, and prints the receipt that has applied the change.
A new rejection reason would have helped only under protocol 4.

**Cost.** One lookup per member, for at most 3 s. A change that another program, or an [earlier release](change-of-previous-release-reported-rejected.md) with other signatures, submitted under another ID is not found that way.

**Test.** `TestAppliedChangeIsARepeatWithMoreSignaturesAndForAnotherMember`.

## Under another ID

The ledger keeps the digest of each applied change against replays, and `GetChangeStatus` now reads it. After `invalid_change`, the command asks one validator.
If that has the record, or none answers, the outcome is `pending`, with a message that names `governance check`. It is not `settled`, since the answer has no proof.
A proof would need the whole registry and two further preimages of the state hash, and was not built.

Tests: `TestChangeThatAnotherProgramHasAppliedIsNotReportedAsRejected` and `TestChangeWithInvalidActionsIsRejectedOnEachSubmission`.

## A false denial, or a deleted record

That fix still said `rejected` if the one validator was faulty or of an earlier release, or if the change had expired and its record was gone.

**Fix.** The command asks every validator whose address it knows. `rejected` needs denials from over a third of stake, so from an honest validator. Each counts once,
by its TLS key; a plaintext server, which is on loopback, counts by the name that it states. A missing procedure is no denial. From a minute before the change's expiry,
no denial counts. Every other case is `pending`.

**Not built.** A copy without signatures gets the certified reason `insufficient_approval` only if the change has no record. But that takes a second operation from the
firm's quota, and under protocol 4 a rejection leaves a record too.

**Cost.** One read per validator after such a rejection. A change that really is invalid is `pending` too, if it has expired or the client reaches at most a third
of the stake on this release. If the third depends on a validator that hangs or is not ready, that answer takes the command's timeout.

**Tests.** `TestAppliedChangeIsNotReportedAsRejectedThroughAFaultyOrEarlierValidator`, `TestInvalidChangeIsRejectedIfOverAThirdOfStakeDeniesThatItHasApplied` and
`TestExpiredChangeWithoutARecordIsNotReportedAsRejected`. A record lasts at least a day, so the last uses a change that never applied;
`TestChangeWithADeletedRecordIsRejectedLikeOneThatNeverApplied` shows that the ledger answers both alike.
