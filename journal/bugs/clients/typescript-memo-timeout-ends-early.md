# TypeScript calls with a memo ended at another call's deadline

Case: `typescript-memo-timeout-ends-early`. Found by an independent test of the clients, by a model.

**How it showed.** In a stall of 62 s, 12 transfers with a memo, started 5 s apart, all threw `PendingError` at second 60.

**Cause.** Concurrent calls share one read of the members' keys, for memos and for approvals, and it had the first caller's deadline. So did the height check
that the calls of one tick share. A call with an earlier deadline than the read's could also end late.

**Fix.** `awaitSharedRead` ends each call's wait at its own deadline, and starts a new read if the shared one has timed out earlier. Other failures are not repeated.
The two other shared promises needed no change: that of `SubmissionStart` belongs to one call, and a failure in `StartHeightReader` fails none.

**Tests.** `clients/typescript/test/deadlines.test.ts`.
