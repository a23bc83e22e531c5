# A site whose links lost only bandwidth got no receipts

Case: `rate-limited-site-gets-no-receipts`. Found by an independent test of slow links, by a model.

## How it showed

At 4,000 transfers/s, four links of a site fell to 0.5 Mbit/s and one to 4 Mbit/s. Its validator fell behind, refused every submission, and did not forward.

## Cause

Forwarding started only if every route was late or took 800 ms. A full link with a short queue takes less, and the timeout of the probes adapted to it.

## Fix

A validator that falls behind while its links are congested declares them slow. See the [rule](../../decisions/consensus/slow-site-rule.md).

## Tests

`TestSiteWithUnequalLinksThatLoseOnlyBandwidthGetsItsReceipts` and the others in `test/simulation/latency/slow_site_rule_test.go`.
