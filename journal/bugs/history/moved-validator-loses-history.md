# A move with only `data/history/` left a permanent gap

Case: `moved-validator-loses-history`, found by an independent test of the operator's tools, by a model.

The new validator never stored the blocks after the copied history, although its peers still served them. Once they had
pruned, every new index stopped there. The runbooks for a lost disk and a divergence did the same.

**Cause.** The history ended before the retention's start, the backfill stopped at that start, and the next segment began
at the log's base.

**Fix.** Under [the rule](../../decisions/storage/complete-history.md) the history reaches to within two hours of the tip, and the validator fetches what it lacks, oldest first.

**Wrong guess.** Extending the backfill down to the history's end passes the script, but not at full size: it descends, and
a retention of 1 TB takes 35 hours at the 8 MB/s that a peer serves, while the peers prune from below.

**Cost.** After a lost disk, the blocks since the last backup can be downloaded twice.

**Tests.** `TestHistoryIsFilledFromPeersBelowTheRetentionAndTheRestIsReported`, `TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive`.
