# A group of settled payments was reported as finally failed

Case `prepared-group-fails-paid-payments`. Found by an independent test of the commands, by a model, in release 0.4.0 and later code.

**Symptom.** `prepared submit` of an atomic file raced an import of it, and printed `rejected (leg_id_used)` with status 4. So did a repeat of
`group` without `--id`. The manual then says to use new IDs, which pays the file twice.

**Cause.** Each run gives a group a new ID. `leg_id_used` and `leg_too_old` are outcomes of that ID, and of no leg. Only the importer knew that.

**Fix.** `group`, `prepared submit` and `status` look up every identifier of the legs. The rejection is final only if one is consumed, and all consumed ones
have failed. Otherwise it is a `possible_duplicate` with status 3, as `leg_too_old` always is. The SDKs return the group's receipt as before.

**Cost.** One lookup for each payer of such a group. A group whose own legs are spellings of one ID is no longer final, although it has paid nothing.

**Tests.** `TestGroupOfSettledLegsIsNoFailure`. The table of ordered pairs had excused this answer, and no longer does.
