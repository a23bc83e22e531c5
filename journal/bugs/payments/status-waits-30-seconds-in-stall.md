# In a stall, `status` of a cancelled ID waited for its whole timeout

An independent test of final answers, by a model, found it before release 0.5.0 (`status-waits-30-seconds-in-stall`).

**Cause.** Before it reports a failure, `status` searches the index. That search needs the latest block, and its error was ignored after 30 s.

**Fix.** Unless a failed search changes the answer, the command first asks for the latest block, for at most 3 s. Bounding the whole search
lost, since a slow update of the index would then hide a payment. The cost is one more read.

**Test.** `TestStatusOfACancelledIDDoesNotWaitForItsTimeoutInAStall`.
