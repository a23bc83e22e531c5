# An applied change was reported as rejected

An independent test of the operator's tools, by a model, found `applied-change-reported-rejected`.

**How it showed.** `governance submit` applied a vote with three of four signatures. Run again with the fourth, or by another member, it reported `invalid_change`.

**Cause.** The operation's ID was a hash of the payload, signatures included, so the repeat executed under a new ID. The ledger rejects an applied change like a malformed one.

**Fix.** The ID follows from the change's digest. The command looks it up for its own firm and then for every member, and prints the receipt that has applied the change.
A new rejection reason would have helped only under protocol 4.

**Cost.** One lookup per member, for at most 3 s. A change that another program, or an [earlier release](change-of-previous-release-reported-rejected.md) with other signatures, submitted under another ID is still reported as rejected; `governance check` says that it has applied.

**Test.** `TestAppliedChangeIsARepeatWithMoreSignaturesAndForAnotherMember`.
`TestKnownIssueChangeThatAnotherProgramHasAppliedIsReportedAsRejected` shows what remains.
