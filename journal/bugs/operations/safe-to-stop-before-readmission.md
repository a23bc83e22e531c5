# `safe-to-stop` said yes for a member that had missed its readmission

Case: `safe-to-stop-before-readmission`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** A firm was removed, and admitted again while its links were down. It got a yes while the stalled chain waited for it.

**Cause.** [An earlier fix](safe-to-stop-counts-wrong-clock.md) kept the yes for a validator that had committed its own removal. Its blocks end there, so they say nothing of the present set.

**Fix.** It gets the same no as a candidate, which names the check at another firm. Taking the peers' refusals as proof of the removal would be wrong too: they also refuse the old key of a firm that was admitted with a new one.

**Cost.** A script that stops a removed validator after `safe-to-stop` gets status 2, after the whole `--wait`.

**Test.** `TestStopVerdictRefusesARemovedValidatorWhetherOrNotItKnowsOfAReadmission` replaces a test that required the wrong yes.
