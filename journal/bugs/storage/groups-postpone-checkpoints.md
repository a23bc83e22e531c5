# After large groups a restart replayed for minutes, and memory grew

Case: `groups-postpone-checkpoints`, found by an independent test of the limits, by a model.

**How it showed.** After 10 million legs, the first new block followed a crash by 81 s, and the live heap was 693 MB. Now 1 s and 75 MB.

**Cause.** The schedule of checkpoints counted results, and a group is one.

**Fix.** It counts a block's ID records or its lookups, whichever are more, and adds approvals and changes, which a replay verifies again.
That covers keys, withdraws, rejected groups and released holds. Counting load lost: a hold has 33 times a transfer's, so instant payments
would start a checkpoint every second.

**Cost.** Payments with an idempotency key or an alias, and holds, start checkpoints two to four times as often. Plain transfers do not.

**Tests.** `TestGroupsStartACheckpointAsTheirLegsWouldAsTransfers`, `TestLargestFormOfEachOperationStaysWithinItsCharge`.
