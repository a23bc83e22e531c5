# A return that settled by its second attempt stayed PDNG

An independent test of the fixes of the importer and the gateway, by a model, found it before any release
(`resent-return-stays-pending`).
A pacs.028, `status` and `find` took its `RtrId` for a possible duplicate.

**Cause.** The first attempt is a duplicate that leads to the other return, so the `RtrId` led to two originals. Only an import knew which counts.

**Fix.** The search for a reference's state omits a first attempt that has a second. Copies of a first attempt from two instances no longer
prevent the second.

**Limit.** The ledger ID of such a return is a derived one, and the feed shows that as its `id`. Its details have the `RtrId`.

**Tests.** `TestConcurrentReturnsWithDistinctIDsSettleWithinTheOriginal`, `TestConcurrentReturnSettlesIfTwoInstancesSendItsFirstAttempt`.
