# Rows with a later time in another unit or a named zone were paid at once

Found by an independent test of the importer, by a model.

Paid at once: a future `execute_at_unix`, `execute_at_us` or `pay_at_epoch_ms`, `scheduled_time_seconds` of 86400, and a future `when` dated
yesterday in `HST`. Wrongly refused: `processing_time_ms` of `120ms`, and a past `when` of today in `CET`.

Causes: only seconds and milliseconds were units, and `unix` and `epoch` were unknown words. Any name that ended in a time unit allowed a bare
duration, and none allowed one with a unit. A time with a zone name counted as the end of its date in the local zone.

Fix: the names and values cover micro- and nanoseconds and the words for a Unix time. A duration passes only under a name for an elapsed
time, such as `processing_time_ms`. A zone name is converted to its offset, an ambiguous one to the lowest, and an unknown one to UTC-12.

A delay under `execution_time_seconds` or `settlement_time_ms` needed [a later fix](elapsed-time-column-invalidates-file.md).

Tests: `TestTimeColumnRejectsFutureUnixTimeInAnyUnit`, `TestDurationIsAcceptedOnlyAsElapsedTime`, `TestTimeColumnAppliesZoneName`.
