# submitBatch executed out of order after a change of the blinding key

An independent test of the TypeScript client, by a model, found it in release 0.4.0 (`typescript-batch-loses-order`). The ledger refused a
funding transfer for its stale alias, and rejected the next one for its funds. The client sent the first again, and reported no error.

**Cause.** The declaration was cached until a refusal, which concerns only operations with an alias.

**Fix.** Before a batch in which an operation without a blinded alias follows one with it, the client reads the declaration at the latest
height, in two round trips. If it still changes before the block, the client throws a `PendingError` and sends no second copy.

**Test.** `id_alias.test.ts`.
