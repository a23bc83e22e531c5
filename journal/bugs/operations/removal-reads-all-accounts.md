# A member could delay its own removal by opening accounts

Found by reading, by a model.

**Cause.** Before it sent a removal, `governance submit` read all of that member's accounts with their proofs, up to 2 million, for a warning.

**Fix.** It stops after 10,000, and says that `governance check` reads the rest from the operator's own validator.

**Cost.** The warning may omit funded accounts, and says so.

**Test.** `TestRemovalReadsABoundedNumberOfAccounts`.
