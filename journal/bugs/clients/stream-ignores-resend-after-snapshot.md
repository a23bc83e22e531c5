# A stream ignored the resend of a dropped batch

Case: `stream-ignores-resend-after-snapshot`. Found by an independent test of waits, by a model.

A snapshot replaced a validator's mempool, while a `SubmitStream` still waited for one of its batches. The API took each resend on that stream for a
duplicate, and submitted nothing until the batch's deadline. The [eviction of unpayable batches](../consensus/unpayable-batches-stay-in-pools.md) would have had the same effect.

A resend is now submitted like a new call, and the stream still gets one answer. A batch that committed in a skipped block so gets the receipt of a repeat.
The validator accepts a copy of a batch that waits in its backlog without testing the quota again, which the first copy already counts against.

It costs one input of the consensus thread for each resend. Test: `TestStreamSubmitsABatchAgainWhileItWaitsForIt` in `internal/node/api`.
