# Damage to the ID index was found late, and one file at a time

| How it showed | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| A truncated ID segment survived a restart, and nothing reported it | An independent test of the validators, by a model | A start reads no sealed segment. Only a lookup, which stops the validator, or a peer's snapshot found the damage | The background scan also verifies each segment daily, and the peers' copies replace a damaged one without a restart | `TestScanFindsASegmentThatNoLookupHasRead` |
| Each damaged run cost a restart | A reading of the code, by a model | A start checks only the metadata of a run | A lookup that meets a damaged run leaves a marker, and the next start verifies every page of that log's runs | `TestOneRestartRebuildsEveryDamagedRun` |

The scan reads 128 KiB/s, or more if a pass would exceed a day. The start after a damaged run reads that log's runs once; its time on a full index was not measured.
Verifying them at every start was rejected for that time. The three logs have separate markers, so damage to all of them can cost three restarts.
