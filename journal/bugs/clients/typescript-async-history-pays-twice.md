# The TypeScript client paid twice if idHistory was an async function

An independent test of the TypeScript client, by a model, found it in release 0.4.0 (`typescript-async-history-pays-twice`). With an `async`
history, an expired ID paid again.

**Cause.** A promise compares as false with a `bigint`, so every ID counted as unused.

**Fix.** Any result but a time in milliseconds or nothing is a `FormatError`. Go refuses a negative time or one in microseconds likewise.
Awaiting the promise would not serve `approveOperation`, which is synchronous.

**Test.** `id_reuse.test.ts`, `TestHistoryThatReturnsNoTimeInMillisecondsStopsThePayment`.
