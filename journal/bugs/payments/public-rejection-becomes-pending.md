# A reissue turned a public rejection into a possible duplicate

Case `public-rejection-becomes-pending`, found by an independent test of the firms' tools, by a model.

Steps: with `--public-memo`, a payment is rejected, and then settles with a new `TxId` and `UETR`. On a second machine the first file became `possible_duplicate`.

Cause: the reissue has the same terms and memo, and such a match outranked the payment's own rejection.

Fix: a match by the memo alone is dropped if it follows that rejection, or if the rejected operation's precondition shows that its import had compared the two.
Dropping every match whose precondition has another `TxId` was rejected, since it would pay a re-export that is a possible duplicate today.

Test: `TestPublicRejectionStaysAfterItsReissue`.

`released-public-hold-becomes-pending`, found by an independent test of these fixes, by a model: a released hold has entries and no failure, so the rule missed it. It now applies to any outcome under the payment's own ID.
Test: `TestReleasedPublicHoldStaysAfterItsReissue`.

`released-public-hold-pending-after-earlier-memo`, found by an independent test of that fix, by a model: a match before the hold remained. From protocol 3 it is dropped too, since the hold had a precondition.

The rule had a fault, which seed 41051 of the model found. Before protocol 3, an import cancels an undecided form and pays the one with a `UETR`. The first form then fails, and another machine reported that failure.
A failure without a precondition now counts only if it consumed the ID itself. Cost: there, a cancelled payment or a rejected leg is a possible duplicate of its reissue on other machines.
Test: `TestCancelledFormDoesNotHideItsPaidPublicForm`.
