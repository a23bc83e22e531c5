# A payer could not release its hold to a removed member with an administrator

Case `hold-to-removed-member-not-released`. Found by an independent test of the commands, by a model, in release 0.4.0.

**Cause.** `reject` took "removed" to mean absent from the members, and an administrator is listed under the removed name.

**Fix.** It also sends the reject if the payee is no firm, issuer or participant.

**Test.** `TestMemberInDefaultIsSuspendedRemovedAndPaidOut`.
