# A row's conflict under protocol 1 also rejected its reissue

Case `public-csv-conflict-cannot-be-reissued`, found again by CI: `TestPublicConflictBindsNoOtherPaymentWithItsMemo` failed once there, and then in 19 of 200 runs with the race detector.

Steps: under protocol 1 and with `--public-memo`, a CSV row has a UUID that another payment has used, and gets `conflict`. Under a new ID it got `conflict` too, on the same machine.

Wrong guesses: two equal time offsets, which is far too rare, and an index that lags. A trace showed that in every failing run the operation was up to 116 ms older than the journal's record.

Cause: protocol 1 has no holds, so the copy that records a conflict is backdated to the block that consumed the ID. The journal had the row's own time, and a row explains a conflict only if the times are equal.
The test's rows have whole seconds, so they were usually older than that block. A real row is usually newer: the test hid an ordinary case nine times in ten.

Rejected: to accept any backdated conflict as the row's. A row that was prepared and discarded would then explain another machine's conflict, whose payment could be paid after its final result.

Fix: an import that sends the row records the time that the copy will have. A prepared row keeps its own time.

Test: `TestPublicConflictOfARowBindsNoOtherRowAtAnyCreationTime`, which fixes the order of both times. The first test is unchanged, and passed 200 runs.
