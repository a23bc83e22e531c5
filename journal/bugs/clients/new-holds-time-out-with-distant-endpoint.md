# New holds timed out if every endpoint was distant

`new-holds-time-out-with-distant-endpoint` was found by an independent test of [an earlier fix](new-holds-time-out-with-distant-witness.md), by a model. With
both endpoints 280 ms away and 3,000 holds/s, 4,145 of 30,000 ended in `PendingError`, and the mean latency was 23.5 s.

**Cause.** A hold was sent concurrently with its height check, and most committed before the check ended. Each of those took a read of its state, and 64 slots
allow 228 reads per second at that round trip.

**Fix.** Both SDKs send a hold after its height check, which concurrent holds share. A new hold then opens above the confirmed height and needs no read. A retry
gets a receipt from at or below that height, and takes the read as before. If the check fails, or takes a quarter of the timeout as in a stall, the hold is sent
without it. In Go, holds wait in a queue of their own, which `MaxPending` bounds, so they delay no other operation.

**Runs.** One each, on a busy machine. All 30,000 holds settled, with a mean of 0.9 s. `new-holds-time-out-with-distant-witness`: all settled, mean 0.46 s.
`slow-clock-retry-of-rejected-hold-says-settled`: `released`.

**Rejected.** Trusting a newly generated ID: chosen IDs would keep the bound, and another process may have sent the operation first. Delaying accepts and rejects
too: a successful answer needs no height, and a slow witness could make it miss the hold's expiry.

**Cost.** A hold is sent one or two round trips to the witness later, and in a stall up to a quarter of the timeout. Later operations of another kind can precede
it. Retries of holds still take a read each.

**Tests.** `TestNewHoldAboveTheConfirmedHeightNeedsNoStateRead` and `TestHoldThatWaitsForItsStartHeightDelaysNoTransferAndEndsAtClose` in `client`, and "a new hold
above the confirmed height needs no read of its state" in `clients/typescript/test/retries.test.ts`. The tests of an answer to an unopened hold had passed if one
of 50 or 200 attempts took no read. They now delay the submission until the check has ended, and allow no read at the first attempt.
