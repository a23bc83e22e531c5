# With blocks 2 s apart, a slow site's receipts starved

Case: `crawling-site-starves-at-two-second-blocks`. Found by an independent test of slow links, by a model.

## How it showed

With `min_block_interval = "2s"`, a crawling site got under half of its receipts, after 20 s or more.

## Cause

A fixed commit gap of 1.5 s lifted the throttle, so every block did.

## Fix

The chain counts as stopped only 1 s after an empty block would be due. See the [rule](../../decisions/consensus/slow-site-rule.md). The script now shows every receipt, after a mean of 2.4 s.

## Tests

`TestCrawlingSiteGetsItsReceiptsAtABlockIntervalOfTwoSeconds`.
