# After an epoch change, a slow site got no receipts

Found by an independent test of slow links, by a model.

## How it showed

A change of stake committed during a crawl. The site then got no receipt for 50 to 90 s.

## Cause

Its validators could not verify the commits of an epoch whose block they lacked. After 20 s they stopped forwarding, and downloaded blocks.

## Fix

A commit that names an unknown epoch makes a validator ask for the change. It verifies that with the keys of the epoch before, passes it to its site, and then takes the commits that it has held. The API lists such changes
too, so the clients can verify their receipts. In one real run with 8 validators, the mean latency of each 5 s stayed below 1.7 s across a change.

## Tests

`TestCrawlingSiteGetsResultsAcrossEpochChanges` and `TestCrawlingSiteAcceptsOnlyTheEpochThatAQuorumHasAnnounced`.
