# One unreadable directory of old history kept a validator from starting

Case: `unreadable-history-prevents-start`, found by an independent test, by a model.

After a copy with `sudo`, one day's directory could not be listed, and every start exited with 1.

**Fix.** Opening the history cannot fail. The directory is reported as `history_failing`, its heights as a gap, and it is
listed again every 15 minutes.

**Test.** `TestUnreadableDayIsReportedUntilItIsReadable`.
