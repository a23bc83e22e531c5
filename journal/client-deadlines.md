# Calls that ended after or before their timeout

`go-call-exceeds-timeout` and `typescript-timeout-ends-early` were found by independent tests of the clients, by a model. `Submit` took 10 s with a
`Timeout` of 6 s, and TypeScript calls threw after 1 s of 6 s.

Each stage of a call started its own timeout: the wait for capacity, the read before a cancel, the keys, the submission and the lookup after a conflict
or a late answer. All now count from the call, in both SDKs. In TypeScript a shared batch had the earliest deadline of its calls. It has the latest, each call
has its own timer, and a call that has ended is left out when the batch is signed again.

Cost: a `Submit` that finds the queue full for all of `Timeout` returns `ErrQueueFull`. A command's `--timeout` still applies to each of its calls,
as `TestKnownIssueTimeoutAppliesToEachCallOfACommand` shows.

Tests: `TestLookupAfterAConflictEndsAtTheTimeoutOfItsSubmission`, and "calls that share a batch each wait for their own timeout" in TypeScript.
