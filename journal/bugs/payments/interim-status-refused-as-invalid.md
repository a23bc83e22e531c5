# A pacs.002 with only an interim status was refused as invalid

Case `interim-status-refused-as-invalid`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** The reader skipped `RCVD`, `PDNG` and `ACTC`, so the file looked empty.

**Fix.** Such a file succeeds without a result. A `held` result for each lost: files that mix decisions and interim statuses would exit with 3, and hubs would repeat the acknowledgement.

**Test.** `TestInterimStatusLeavesTheHoldOpen`.
