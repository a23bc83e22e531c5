# A column with a measured duration made a file invalid

Case `elapsed-time-column-invalidates-file`, found by an independent test of the fix in
[time-column-units-and-zones](time-column-units-and-zones.md), by a model.

Steps: import a CSV file with 120 under `total_processing_time_ms`, `bank_processing_time_ms` or `run_time_ms`.

Cause: the names of a payment time matched with any prefix, and their exceptions, the names of an elapsed time, only with `payment`.

Fix: an elapsed time may have any prefix, unless the name has a word for a delay, such as `scheduled` or `next`. A future Unix time is refused
under either. A list of permitted prefixes was rejected, since they are the names of a firm's own systems.

A delay under a name such as `execution_time_seconds` was still read as an elapsed time, and its row was paid at once. A time of execution, settlement,
transfer or payment can be either, so it now passes only up to 5 s, unless the name has a word such as `total` or `elapsed`. Refusing every value would refuse
a measured 120 ms too. Cost: a file with a longer measurement under such a name needs that column removed or renamed.

Tests: `TestDurationIsAcceptedOnlyAsElapsedTime`, which had accepted 86400 under `executionTimeSeconds`, and `TestColumnThatMayHoldADelayAcceptsOnlyShortDurations`.
