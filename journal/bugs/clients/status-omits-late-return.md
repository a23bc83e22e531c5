# `status` showed a fully returned transfer as not returned

Case: `status-omits-late-return`, found by an independent test of returns, by a model.

**How it showed.** A repeat kept a transfer's ID beyond its return period. After a late return of all of it, `status` showed no return.

**Cause.** A late return is a transfer, which updates no record, and the amount was still marked as exact.

**Fix.** Once the retention cutoff has passed the start of the return period, the amount is a lower bound, unless it is the whole payment. Both
SDKs compute the cutoff from their verified epochs. Recording late returns lost: the ledger has forgotten their originals.

**Cost.** None.

**Tests.** `TestReturnedAmountIsALowerBoundAfterTheReturnPeriod`, `TestReturnedAmountIsExactOnlyWithinTheReturnPeriod`.
