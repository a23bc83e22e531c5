# A withdrawn ID in the form of a link key was never final

An independent test of [an earlier fix](receipt-of-a-linked-identifier.md), by a model, found it before any release. After `prepared withdraw` of a
CSV row whose ID was `ref-` and 32 characters, each import of that row was refused with `precondition_failed`, and `status` exited with 3.

**Cause.** An import gives every payment a key, and a cancel with keys and such an ID is a link. The ledger cannot tell the two apart.

**Fix.** The importer sends no such cancel for a payment that has not paid. A withdrawal cancels the keys and the ID in two operations, so its summary
counts two. A cancel that only binds identifiers, or ends a late payment, takes the ID's key as its ID. Refusing these IDs was rejected, since release
0.4.0 pays them.

**What stays.** A withdrawal that 0.4.0 sends still has the form of a link (`TestKnownIssueWithdrawalOfRelease040IsALink`).

**Test.** `TestWithdrawnIDInTheFormOfALinkKeyIsCancelled`.
