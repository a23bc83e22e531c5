# The diagnosis in a bypassed site reported a stall, and blamed healthy firms

Found by an independent test of slow links, by a model.

## Cause

Such a validator gets no blocks and no votes. Its report did not know why, and took that for faults of the chain and of its peers.

## Fix

While it forwards, its report has the warning `slow_site` and the state `degraded`, and no finding about a peer. The table of validators still shows whose votes have not arrived.

## Test

`TestReportOfABypassedSiteNamesItsLinksAndNoPeer`.
