# New holds timed out if the second validator was distant

`new-holds-time-out-with-distant-witness` was found by an independent test of [an earlier fix](../payments/quick-retry-of-rejected-hold-says-settled.md), by a model. With a
witness 280 ms away and 300 holds/s, 552 of 3,000 ended in `PendingError`, and the mean latency was 42 s.

**Cause.** A hold that commits before its height check ends takes a read of its state. Each read confirmed the height again while it held one of 16 slots, so
16 holds finished per one or two round trips to the witness. TypeScript had that bound within each batch, and none across calls.

**Fix.** The height is confirmed before a slot is taken, so all waiting receipts share one check. The read then asks one validator for that height or a later one.
These reads have 64 slots per client, apart from the 16 for other lookups. Cancels of holds and late answers take the same path.

**Runs.** One each, on a busy machine, with the same witness. Go: all settled, with a mean of 0.5 s at 300/s and 0.6 s at 1,500/s. TypeScript at 300/s: 0.3 s, and
2.6 s with three runnable processes per core (4.5 s before); at 1,000/s under that load all settled, with a mean of 10 s.

**Rejected.** Taking the near validator's height alone as the start: if it lags, a retry looks new. A distant witness answers after the hold has committed, so no
height that it confirms can spare the read.

**Cost.** Without a near witness, each hold still takes one or two round trips to it and a state read, which bound the rate of holds.
[A later fix](new-holds-time-out-with-distant-endpoint.md) has removed that read.

**Tests.** `TestReadsOfHoldStatesShareAHeightCheck` in `client`, and "the reads of a batch's hold states share a height check" in `clients/typescript/test/retries.test.ts`.
