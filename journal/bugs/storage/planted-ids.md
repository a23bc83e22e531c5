# IDs planted under 0.2.0 slowed blocks after the upgrade

[id-index.md](../../decisions/storage/id-index.md) stated this limit, and a review of the documents against the promises, by a model, listed it as a bug.

**How it showed.** On real validators of 0.2.0, a member renewed one ID in each of about 20 segments. After the upgrade, a batch of 2,000 lookups of another ID
with the same first 37 bits took 421 ms instead of 23. The time grows with the segments, of which a week has 37,000. With the fix it took 27 ms against 25.

**Cause.** Runs that 0.2.0 wrote have no salt, and stayed in use until they expired.

**Fix.** A validator rebuilds them from their segments in the background, newest first, from its start on. A rebuild before the start would keep a
full-size validator down for the time to read 125 GB. Starting with the next compaction would be too late, since that follows a checkpoint, which slow blocks delay.
Offline tools leave the runs as they are.

**Cost.** One pass over the ID records after the upgrade, during which the runs that are left can still be slow. A validator that returns to 0.2.0
afterwards rebuilds every run before it starts.

**Test.** `TestUnsaltedRunsAreReplacedAcrossExpiriesAndCrashes`.
