# Calls that ended after or before their timeout

`go-call-exceeds-timeout` and `typescript-timeout-ends-early` were found by independent tests of the clients, by a model. `Submit` took 10 s with a
`Timeout` of 6 s, and TypeScript calls threw after 1 s of 6 s.

Each stage of a call started its own timeout: the wait for capacity, the read before a cancel, the keys, the submission and the lookup after a conflict
or a late answer. All now count from the call, in both SDKs. In TypeScript a shared batch had the earliest deadline of its calls. It has the latest, each call
has its own timer, and a call that has ended is left out when the batch is signed again.

A command's `--timeout` applied to each of its calls. A command that sends or looks up one operation, and `account show`, now have one deadline. It stops
while the firm's index catches up, which a fixed limit could keep from ever ending. Commands that stream, page or send a file keep the limit for each call.

Cost: a `Submit` that finds the queue full for all of `Timeout` returns `ErrQueueFull`. On a slow network a payment command can end with "nothing was sent"
where it used to run late.

Tests: `TestTimeoutAppliesToTheSumOfACommandsCalls`, `TestLookupAfterAConflictEndsAtTheTimeoutOfItsSubmission`, and "calls that share a batch each wait for their own timeout" in TypeScript.
