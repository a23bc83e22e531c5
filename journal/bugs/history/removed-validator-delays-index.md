# An administrator's index waited a minute at the blocks after a removal

Case `removed-validator-delays-index`, found before any release by an independent test of the fixes, by a model.

**Cause.** The other validators had pruned those blocks, and the removed one asked for a retry. The reader turned to the history only after its timeout.

**Fix.** For a member that has no validator or sponsor, one round of the endpoints suffices if any has pruned the block. If the history lacks it, the reader waits as before.
A permanent refusal by the removed validator would have ended the streams of one that is admitted again.

**Test.** `TestHistoryOfARemovedFirmDoesNotWaitForAnEndpointWithoutItsBlocks`.
