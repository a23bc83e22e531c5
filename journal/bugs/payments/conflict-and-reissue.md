# A conflict turned into the result of its reissue

The author of [final results](final-results.md), a model, knew of it and left it.

**How it showed.** A payment got a final `conflict`, because another had used its `TxId`. The firm paid it with an added `UETR`, as the manual says.
A repeat of the first file then reported `ACSC`, the reissue's rejection, or `PDNG` if the reissue had corrected details. A return whose `RtrId` was
in conflict did the same after a reissue without one.

**Cause.** The import took the best result among all forms of a payment. Only two different `UETR`s marked a reissue.

**Fix.** The index has the operation that ended in conflict, and its precondition has the height up to which that import compared the payment.
Another ID that had no outcome by then is a reissue, and no form of the payment. Without a precondition, the height is the one before the conflict's block.

**Rejected.** Ignoring every other form after a recorded conflict: the copy that records the rejection of an earlier form with a `UETR` also ends in
conflict, so that rejection would have changed instead.

**Cost.** A firm that lost the result of the first file, and then paid the payment with a `UETR`, gets `RJCT` for that file and `ACSC` only for the second.

The same holds if two machines import both forms at the same time.

**The model** required the changing result, so seed 118 of `TestModelWithVariations` failed after the fix. Its checker now accepts the repeat of a
conflict that was reported for the same ID.

Seed 43006 of that test and seed 44210 of `TestModel` have the same steps, except that the first import crashes once it has sent its copy. The checker knew only of reported
conflicts, and failed. No import can do better: the blocks are the same whether the first one crashes just before or just after it writes its results, and in the second case the conflict must
stay. A record that the results were written would only move that instant. So the checker now also counts a conflict that a block has for a crashed import's payment and ID, on the condition that it
applies to a reported one: the payment was unpaid at that position, or another machine was paying it concurrently.

**Tests.** In `internal/backoffice/importer`: `TestConflictOfATransactionIDIsFinalAfterItsReissue`, `TestConflictOfAReturnIDIsFinalAfterItsReissue`,
and for the opposite order `TestUsedTransactionIDGetsTheResultOfAnEarlierFormWithAUETR`.
