# A firm that only the abandoned branch had removed reported no fork

Case: `removed-validator-revives-abandoned-branch`.

**Found by** a review of [an earlier fix](archive-revives-abandoned-branch.md), by a model.

**How it showed.** The firm lacked the fork's height. It was a member of the kept branch, but its status said only that it was removed.

**Cause.** Only a member of the local ledger's epoch reported an unknown branch.

**Fix.** A removed firm reports it while a peer that follows the resolution is connected and has confirmed none of its blocks. `diagnose` then says to rename `data/`.

**Rejected.** Stopping every removed firm with an unknown branch. One that the kept branch has removed has no peer to confirm it, and its archive would never serve a block again.

**Cost.** A readmitted firm whose ledger is between its removal and its readmission may report the fork until a peer confirms its branch.

**Test.** `TestRemovedFirmWithoutTheForkHeightReportsAForkOnlyOnTheAbandonedBranch`. On real processes the case's firm now reports the fork, also after a restart.
