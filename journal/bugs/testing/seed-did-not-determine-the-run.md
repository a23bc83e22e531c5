# A simulator seed did not always reproduce its run

`TestSeedDeterminesTheRun` failed with seed 1010 after an unrelated change. The commit before all such changes, 157b681e, gave two
different traces for seed 1035 in 12 runs (8 and 4).

**Cause.** At an epoch change the failure detector added its peers in the order of a map. The last one of a cut site is probed next.
Any peer would do in production, but the probe's delay moved every later random draw.

**Fix.** The peers are added by name. Seed 1035 then gave one trace in 12 runs.

**Test.** `TestNewEpochAlwaysProbesTheSamePeerOfACutSite`.
