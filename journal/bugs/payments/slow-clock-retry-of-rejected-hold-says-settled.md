# With a slow clock, the retry of a rejected hold said `settled`

`slow-clock-retry-of-rejected-hold-says-settled` was found by an independent test of [an earlier fix](quick-retry-of-rejected-hold-says-settled.md), by a model.
The client's clock was 13 s behind, and its links were down for 10 s.

**Cause.** A block over 10 s later than the call's start, by the local clock, counted as new unless the client had seen its clock lag. The outage hid the lag.
`provesUnpaidHold` made the same comparison without a margin: with a clock 4 s behind, the retry of an early accept was a final `hold_not_open` although the hold had paid since.

**Fix.** Neither SDK compares the wall clock with a block time for this any more. Holds, accepts and rejects count as executed during the call in two cases:

- Their block is above the height that was confirmed at the start.
- After the receipt, the client confirms the height again. A block over 8 heights (the pipeline's depth) above that was proposed after this check began, so its
  time bounds the age of the receipt's block. That age is at least 5 s less than the call's duration on the monotonic clock. This spares a backlog its reads after a stall.

Every other receipt takes the read of the hold's state.

| Rejected design | Why |
|---|---|
| Measure the lag against a confirmed block | A stall hides the lag as the outage did |
| Take a block two heights above the check | Up to 8 heights are in flight, and can commit after a stall with times from before it |
| Always read | [It has delayed a backlog](backlog-of-hold-answers.md) |

**Cost.** Accepts and rejects now also start the shared height check. A `hold_not_open` that commits before that check ends takes a read. After a stall, receipts
take reads until nine more blocks have committed. With 600 holds/s through a stall of 45 s, all 28,800 settled, with a mean of 24.6 s (24.5 s before).

**Tests.** The two `WithASlowClock` tests and `TestStartPrecedesOnlyABlockThatIsYoungerThanTheSubmission` in `client`; the same cases in `retries.test.ts` and
`start_height.test.ts`. The tests that an answer to an unopened hold needs no read relied on the clock comparison. They now repeat the answer until its height check
has ended first, as those for a new hold do.
