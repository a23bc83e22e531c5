# `watch --output` resumed after a hole, and not after a long line

Cases: `watch-resumes-after-hole` and `watch-cannot-resume-long-line`. Found by an independent test of reconciliation, by a model.

One write holds all lines of a block, and a power loss can store its later pages without the earlier ones. The recovery read only the first and the last line, so it
continued behind 12 lost credits. It also looked for the last line in a fixed 16 MiB, and called a longer one damaged.

The recovery now reads lines backward, at any length, until it has passed the last block, and cuts the file at the first line that has a zero byte. JSON text never has one.
Any other invalid line is still an error, since a crash does not explain it. Checking the whole file was rejected: every earlier write was synced, and the file grows without limit.

Tests: `TestEntriesInAHoleOfTheLastWriteAreWrittenAgain` and `TestFileResumesAfterALineOfAnyLength` in `internal/backoffice/watch`.
