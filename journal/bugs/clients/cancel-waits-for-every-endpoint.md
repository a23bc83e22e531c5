# A cancel waited for every endpoint

An independent test of governance, by a model, named this by reading, beside the case `unready-endpoint-blocks-governance`.

**How it showed.** One validator answered a lookup with `STATE_PRUNED` and another did not answer. The cancel of a settled operation then used its whole
timeout and had an unknown outcome, in both SDKs. On a chain older than its ID retention, the lookup for another member's group gets that answer.

**Cause.** The lookup is only a shortcut to the block that the cancel's result names. It counted `STATE_PRUNED` as a failure, waited for the other endpoints,
and left no time to read the block.

**Fix.** That answer ends the lookup. The read of the block has its own failover, so a false answer costs one block.

**Tests.** `TestCancelFindsItsOriginalAfterAPrunedLookupWhileAValidatorDoesNotAnswer`, and the test of the same name in `proxy.test.ts`, on real processes.
