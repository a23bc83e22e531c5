# An administrator's hold opened, and could never be accepted

Case: `administrator-hold-never-settles`, found by an independent test of the scheme controls, by a model.

**How it showed.** A creditor that requires holds could not be paid from an estate, and the amount stayed reserved.

**Cause.** An accept was frozen whenever its payer was removed, whoever had opened the hold.

**Fix (protocol 6).** An administrator's hold has a record that exempts it while the administration lasts. The administrator can also
reject the frozen holds, whose money it could not pay out for up to 30 days. Under protocol 5 validators refuse to pool its holds.

Unfreezing every hold at the appointment lost: the creditors of holds from before the default would be paid first. Comparing heights lost,
since the state has no height of an appointment.

**The first fix had a bug** (`new-administrator-unfreezes-holds`, found by an independent test of protocol 6, by a model). The record did not name the
administration, so a second administrator unfroze the holds of a removed one. It now holds the administration's number, which a removal raises. Naming the
signing key lost: an administrator could then revoke its open holds by replacing that key.

**Cost.** One record for each such hold.

**Test.** `TestAdministratorPaysByAHoldAndReleasesTheFrozenOnes` and `TestNewAdministratorUnfreezesNoHoldOfARemovedOne`.
