# An old hold with a public memo could not be accepted, rejected or released

Case `old-public-hold-cannot-be-answered`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** The SDK embeds a plaintext memo only after it has verified its block. The importer took the hold from the index, and never passed on the receipt.

**Fix.** `ProvePublicMemo` verifies the index's receipt, and has a validator confirm it if its keys are retired.

**Test.** `TestHoldWithAPublicMemoIsAnsweredFromTheIndexAfterPruning`.
