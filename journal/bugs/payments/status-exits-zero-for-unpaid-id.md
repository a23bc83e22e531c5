# `status ID` exits with 0 for an ID that has not paid

Case `status-exits-zero-for-unpaid-id`, reproduced by a model from the manual's own warning. A script that books on
status 0 booked a cancelled ID and an open hold.

The status meant "as the firm has requested". It now means that the operation has settled: a cancelled ID gives 4, an
open hold 3, and an outcome that is not listed 3. `status` also failed for a hold that had outlived its block, and now
takes it from the index.

Cost: a script that expects 0 after its own cancel or hold must change. Tests, in `test/e2e/cli`:
`TestStatusAndReceiptVerifyExitLikeThePayment`, `TestEveryCommandGivesAHoldsState` and
`TestStatusShowsAHoldThatHasOutlivedItsBlock`.
