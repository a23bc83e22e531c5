# One unacceptable group failed the other operations of its batch

Case: `refused-group-fails-unrelated-transfers`. Found by an independent test of the core, by a model.

**How it showed.** Under protocol 3, a firm approved a group and then used its ID. The submitter's client sent the group with 20 transfers, of which up to 19 got a `RefusalError`.

**Cause.** Validators refuse [such a batch](pooled-group-settles-after-cancel.md) as a whole, and both SDKs gave the refusal to every call that shared it.

**Fix.** Once enough endpoints have refused a batch as `MALFORMED`, Go sends each operation again in a batch of its own, and TypeScript each call. A batch for every group
would have cost signatures without a fault, and missed the other causes, such as an operation of a later protocol. An operation stays pending if a copy of the shared batch was not refused.

**First attempt.** With 100 malformed operations, some ended as pending instead of refused: the first refusal closed the session of a fallback endpoint, with the others still in flight.
Such a session now stays open for a second, and a refusal counts also if its batch has moved on.

**Cost.** Up to one signature per operation of a refused batch, and a second round of refusals.

**Tests.** `TestMalformedOperationsFailNoOtherOperationOfTheirBatch`, `TestSplitOperationStaysPendingIfACopyOfItsBatchWasNotRefused`, and in TypeScript
"a malformed operation fails no other call of its batch".

**With a validator down.** An independent test of this fix, by a model, found `refused-group-fails-transfers-if-validator-is-down`: the split waited for refusals that could not come.
Both SDKs now also split once the refusals repeat, and TypeScript after other failures too. Tests: `TestMalformedBatchIsSplitWhileAnEndpointIsDown` and
"a malformed batch is split with one failed endpoint".
