# A rejected return became a possible duplicate of its retry

An independent test of the importer, by a model, found it: `rejected-return-becomes-pending`.

**How it showed.** A return without `RtrId` was rejected for its funds, and the firm paid it under an `RtrId`, as the manual says. A repeat of the first file
then changed from `RJCT` to `PDNG`.

**Cause.** A paid form that may be the same payment outranks a failure. The `RtrId` marked a retry only from the side of the second file.

**Fix.** The rule of [conflicts and reissues](conflict-and-reissue.md) now covers every recorded failure of a return without `RtrId`: an ID that had no
outcome by then is another payment.

**A related bug.** With public memos, a retry that kept the `CreDtTm` was the same payment, and got the failure again. An added `RtrId` now
excludes that, as it does with private details. After a paid public return, the form with an added `RtrId` is therefore a `possible_duplicate`.

**Rejected.** Treating every form with an `RtrId` as a retry, in either order: a return that was withdrawn after such a form had paid would say `cancelled`.

**A wrong guess.** That withdrawal seemed to need the height of its block, since its precondition precedes the payment. But the ledger refuses the copy for
that precondition, so no index records it.

**Tests.** In `internal/backoffice/importer`: `TestFailureOfAReturnIsFinalAfterItsReissueWithAReturnID`, `TestCancelledPublicReturnIsPaidWithAnAddedReturnID`,
and for the opposite order `TestReturnThatIsWithdrawnAfterAFormWithAReturnIDIsAPossibleDuplicate`.
