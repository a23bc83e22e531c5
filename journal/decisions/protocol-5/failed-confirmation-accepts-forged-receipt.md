# A failed read let the Go client accept a receipt that retired keys had forged

Found by CI, where the case "ended epoch misstates an older operation in a lookup" of `TestSharedFaultyValidatorCases` failed once. It failed twice more in about 190 runs on an overloaded machine.

Cause: the client compares a receipt of an ended epoch with the validators' block. It took every failure of that read for a pruned block, unless its own deadline had passed.
By reading, the server's timeout arrived just before the test's deadline. A mock that answers with a timeout reproduces it every time.

Fix: without a block, the certificate decides only if a validator says that it has pruned it, as in the TypeScript client. Test: `TestFailedConfirmationAcceptsNoReceiptOfAnEndedEpoch`.

The same runs showed a fault of the mock: its handler failed the test if the honest validator did not answer an abandoned call. It now returns that error.
