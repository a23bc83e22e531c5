# The flags that a repeated `--id` printed gave `conflict` for a settled payment

Case `printed-flags-report-conflict`, found by an independent test of the command line, by a model.

Steps: on a chain younger than its ID retention, `transfer --id invoice-17` runs twice, and then with the flags that the second run printed. The answer was `conflict`, which invites a new ID.

Cause: each run printed a new creation time, and an explicit `--created-at` turns off the comparison that ignores that time.

Rejected: to ignore the time always. A firm that reuses an ID with a new time for a second payment would be told `settled`.

Fix: a run with `--id` alone looks the ID up first, and prints the time of the operation that has consumed it. That costs one read.
If the original is still in flight, or the read fails, the run prints its own time. The later `conflict` is then true of that operation, and its error names the original's outcome and flags.

Test: `TestFlagsThatARepeatPrintsGiveTheOriginalsOutcome`.
