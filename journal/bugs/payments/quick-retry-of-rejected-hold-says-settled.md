# A quick retry of a rejected hold said `settled`

`quick-retry-of-rejected-hold-says-settled` was found by an independent test of the clients, by a model. A new client that retried a rejected hold within 5 s
of its opening returned `settled`.

**Cause.** A validator answers a retry with the original's receipt. Both SDKs took a hold for new, and skipped the read of its state, if its block was above
their verified height and at most 5 s older than the call. A new or idle client's height says nothing about the chain's.

**Fix.** Beside each submission of a hold, the client confirms the chain's height with two validators. Concurrent holds share the check, and the submission
does not wait for it. Only a hold in a later block skips the read. No height is confirmed in a stall, so a block that is over 10 s younger than the call
also counts, unless the client has seen that its clock is behind. [That rule was wrong](slow-clock-retry-of-rejected-hold-says-settled.md), and has been replaced.

| Rejected design | Why |
|---|---|
| Read every hold's state | Validators serve about 1,000 such reads a second, which [has delayed a backlog](backlog-of-hold-answers.md) before |
| Require a block time after the call's start | Wrong if the client's clock is a few seconds behind. The second case of the Go test has that clock. |
| Let the validator mark an original's receipt | The mark has no proof |
| Check that the block has the client's batch | It downloads every block with a hold |

**Cost.** A client that sends holds reads two headers per check, one check at a time. A hold that commits before its check ends takes the read of its state.

**Tests.** `TestQuickRetryOfARejectedHoldByANewClientDoesNotSaySettled` and `TestNewHoldAboveTheConfirmedHeightNeedsNoStateRead` in `client`, and the same two
cases in `clients/typescript/test/retries.test.ts`.
