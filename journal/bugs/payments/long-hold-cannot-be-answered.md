# `accept`, `reject` and `return` failed for a hold older than 7 days

Case `long-hold-cannot-be-answered`. Found by an independent test of the commands, by a model, in release 0.4.0.

**Symptom.** "cannot find payment", although `holds` listed it. The case `return-cannot-find-accepted-hold` is the same after an accept.

**Cause.** The commands asked only the validators, which prune a block after 7 days. A hold lasts up to 30.

**Fix.** If that fails and the firm has an index, they take the hold from there. An old transfer still gets the advice to use a late return.

**Test.** `TestHoldWithAPublicMemoIsAnsweredFromTheIndexAfterPruning`.
