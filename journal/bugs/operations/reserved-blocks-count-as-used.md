# `disk_low` counted a file system's reserved blocks as used

Found when `TestPageOfAHealthyADegradedAndAStalledChain` never saw a healthy validator, on a disk that `df` showed as 78% used. The warning itself was not captured.

**Cause.** The check compared 21 GB of available space with all 252 GB, of which about 160 GB were reserved.

**Fix.** The size excludes reserved blocks, as the percentage of `df` does. The history's reserve of 5% still refers to the whole size.

**Test.** `TestReservedBlocksDoNotCountAsUsedDiskSpace`.
