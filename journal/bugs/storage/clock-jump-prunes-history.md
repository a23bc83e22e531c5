# Five seconds of a wrong year pruned the retained blocks

Case: `clock-jump-prunes-history`.

**Found by** an independent test of clocks, by a model, on real processes.

**How it showed.** Three of four validators ran for five seconds with clocks a year ahead. All four then deleted every sealed segment, also
the one with a right clock and a `block_retention` of 90 days.

**Cause.** Pruning measured a block's age only against the last block's time, which never moves back.

**Fix.** If the last block's time is ahead of the local clock, both retention periods end at that clock. That alone would not protect the three
while their clocks were wrong, and a process that starts under a wrong clock cannot notice a step. So a block must also have expired at two
successive checks, which are up to 10 minutes of monotonic time apart. Backfill uses the same limit.

**Failed attempt.** The first version fixed the time of the next check in advance, so a vote that shortened the retention took effect only
10 minutes later. The interval now follows the current retention.

**Limit.** Clocks that stay wrong together for longer than that needed [a further fix](wrong-clocks-prune-retained-blocks.md).

**Cost.** Up to 20 minutes of further blocks on disk, and no pruning in the first 10 minutes after a start.

**Tests.** `TestRetentionEndsAtTheLocalClockIfTheBlockTimeIsAhead` and `TestBlockIsPrunedOnlyIfItHasExpiredAtTwoChecks`.
