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

The cost is one read per such rejection. The outcome is still `rejected` if the change has expired and its record is gone, or if that validator is faulty or of an earlier release.

Tests: `TestChangeThatAnotherProgramHasAppliedIsNotReportedAsRejected` and `TestChangeWithInvalidActionsIsRejectedOnEachSubmission`.
`TestKnownIssueAppliedChangeIsReportedAsRejectedThroughAFaultyOrEarlierValidator` shows what remains, with a proxy as that validator.
`TestKnownIssueForgottenChangeIsRejectedLikeOneThatNeverApplied` shows the lost record in the ledger alone, since a record lasts at least a day.
