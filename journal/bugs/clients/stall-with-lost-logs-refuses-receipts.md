# In a stall with lost signing logs no validator served a receipt

An independent test of the fixes for stale reads, by a model, found `stall-with-lost-logs-refuses-receipts`.

**How it showed.** Four validators were killed just after a precommit, and two lost their data. The intact ones refused every receipt and block
with "not ready: it is at height 19 and its peers at 19". `wickerline block 1` also failed in every stall of over 10 s.

**Cause.** The next height may then have a certificate, so a validator rightly withholds the present state. Answers that do not age were exempt only
for a validator that had been ready before. The command asked for the latest block first, to reject a height above it.

**Fix.** A validator with an intact log serves receipts and blocks once it has made no progress for 4 s, shares its height with more than one third of
stake, and knows of no higher one. Its refusal of other reads names the stall. The command compares with the latest block beside its read.

Serving history in every state was rejected, since a validator with an old or empty disk must catch up before it answers.

**Tests.** `TestNoReadsInAStallWithLostLogsIfTheNextHeightHasPrecommits` and `TestBlockOfAGivenHeightIsShownInAStall`.
