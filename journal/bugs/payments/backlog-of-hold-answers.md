# A read for each unopened hold delayed a backlog

The audit's `backlog` profile found it, in a run by a model. On a busy machine, up to 11,000 operations had no definite answer after a stall of 45 s.

**Cause.** The fix for [a late accept](retry-answers.md) made the SDKs read the hold's state for every `hold_not_open`. After the stall, over 20,000 answers
named holds that had been rejected. Each read decodes a block, and the validators served about 1,000 a second. The lookups for conflicts queued behind them, and some timed out.
The audit retries only once every call has ended, so it had no time left for the cancels that resolve its refused operations. Goroutine profiles of the audit showed the queue.

**Wrong guesses.** The API's search of earlier blocks, the serial queue for approvals, and the common volume bound. The failure repeated after that bound was removed.

**Fix.** From protocol 3 on, an answer to a paid hold gets `hold_accepted` while the ledger remembers the accept. So `hold_not_open` itself proves that a hold
within the retention has not paid, and both SDKs return it without a read. They still read for an older hold, under protocol 2, while an epoch is announced, and
for a receipt from before the call, since the hold may have opened and paid since.

**Runs.** Seed 901, on 5 to 8 cores of a busy machine. Before: three of four failed, with 4,438, 1 and 11,153 operations. After: two of two passed with a first form of the fix, and two of two with the last.

**Cost.** None known. A client whose clock is ahead of the block time still reads. [A later fix](slow-clock-retry-of-rejected-hold-says-settled.md) replaced that comparison of clocks.

**Tests.** `client/unpaid_holds_test.go`, and `clients/typescript/test/retries.test.ts`.
