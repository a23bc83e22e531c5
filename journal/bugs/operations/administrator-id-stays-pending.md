# An administrator's payout with `--id` was refused on every repeat

Case `administrator-id-stays-pending`. Found by an independent test, by a model, in release 0.4.0.

**Cause.** The removed member's declaration names an encryption key that the administrator lacks.

**Fix.** The runbook and the error name `identifiers declare`. Ending the declaration at the appointment lost: it would change results, and silently stop the ledger from
matching the references that the member has paid.

**Test.** `TestAdministratorPaysWithAChosenIDAfterTheAdvisedDeclaration`.
