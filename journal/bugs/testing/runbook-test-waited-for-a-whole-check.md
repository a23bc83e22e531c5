# The test of the history's runbooks failed on a slow machine

`TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive` failed once in four runs at a load average near 590: a truncated segment was not
rebuilt within 90 s. It then passed 55 times on two cores each.

**Cause.** The test truncated a segment of a running validator. The background check reads 128 KiB/s, and a pass that has begun does not
return to the newest segment. The test pays throughout, so a slower run has a larger history. With a pause of 120 s added before the
runbooks, the history had 4.1 MB, and the repair came after 54 s.

A wrong guess: a race between the check and the writer's list of damaged files. By reading, every order of the two ends in a counted repair.

**Fix.** The test truncates the segment while the validator is stopped, so the first pass finds it first.
`TestRunSavesAheadOfPruningInFewFilesAndRebuildsADamagedOne` still covers damage during a run.
