# A validator with a slow disk counted as healthy

Case: `slow-disk-reported-healthy`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** With each sync delayed by 4 s, `diagnose` found no problem while `/readyz` was 503. With a remote signer, another firm's
`safe-to-stop` said yes. After that stop, 4 blocks committed in 25 s, and no finding named the disk.

**Cause.** Nothing sampled the syncs of the block log, and peers count any vote. The finding `disk_behind` ([hung disk](hung-disk.md)) fixed only the first
symptom: once the quorum waits for the validator, no peer is ahead of it.

**Fix.** Three syncs in a row of 1 s or more give the finding `disk_slow`. A validator's [acknowledgement](../operations/safe-to-stop-twice-on-slow-link.md) of a stop
reservation says whether its disk is slow or behind, or its signatures take 1 s, and `safe-to-stop` does not count it then. The peer's height would be
no substitute, since a slow link lowers it too.

**Cost.** If the disks that a quorum needs are that slow, `safe-to-stop` says no. The other firms' `diagnose` does not name the validator; their `safe-to-stop` does.

**Tests.** `TestSlowDiskIsReportedAlsoWhileTheQuorumWaitsForIt` in the simulator, `TestStopNeedsTheAcknowledgementsOfThePeersThatItCounts` and `TestDiagnosisNamesTheCause`.
