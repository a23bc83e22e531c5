# A third member's transfers blocked the accept of a hold

Case: `accept-loads-other-members-payments`, found by an independent test, by a model.

A member sent 20,000 large transfers whose `InstrId` was the reference of another payer's hold. The accept of that hold then
took 30 s and 3 GB, under the index's lock, and was not sent.

**Cause.** The hold reference was searched as text, in the list that payers' own references also fill, and every match was decoded.

**Fix.** That list's keys end with the position, which the reference states, so `FindHold` reads only those keys.
`FindReceivedAt` lost: it decodes the proofs of a whole block, and a hold from a snapshot has none.

A search by a payer's own references had [the same fault](unknown-return-blocks-instance.md).

**Test.** `TestHoldReferenceDecodesNoOtherPaymentWithItsText`.
