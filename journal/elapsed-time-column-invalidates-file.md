# A column with a measured duration made a file invalid

Case `elapsed-time-column-invalidates-file`, found by an independent test of the fix in
[time-column-units-and-zones](time-column-units-and-zones.md), by a model.

Steps: import a CSV file with 120 under `total_processing_time_ms`, `bank_processing_time_ms` or `run_time_ms`.

Cause: the names of a payment time matched with any prefix, and their exceptions, the names of an elapsed time, only with `payment`.

Fix: an elapsed time may have any prefix, unless the name has a word for a delay, such as `scheduled` or `next`. A future Unix time is refused
under either. A list of permitted prefixes was rejected, since they are the names of a firm's own systems.

Limit: a delay under a name such as `execution_time_seconds` is read as an elapsed time, which
`TestKnownIssueInstructionInAnUnknownColumnAndFormIsIgnored` shows.

Test: `TestDurationIsAcceptedOnlyAsElapsedTime`.
