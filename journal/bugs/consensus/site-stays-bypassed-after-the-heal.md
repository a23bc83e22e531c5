# A site stayed bypassed for 60 to 90 s after its links had healed

Found in three forms by an independent test of slow links, by a model.

## How it showed

A client paid in the site, which pauses its download. After the heal its validators did not vote, and in the first two cases gave no receipt for 25 to 35 s.

| Case | Ready after the heal, before | After, one real run each |
|---|---|---|
| The other sites ran 0.4.0, and the links were slow for 4 s | 90 s | 3 s |
| A vote had moved a firm into the site | 88 s | 6 s |
| The bandwidth returned with 80 ms more round trip | Over 60 s | 11 s |

## Cause

Only a fast answer to a bandwidth probe could end the declaration, and each case excluded one.

- Release 0.4.0 answers no such probe.
- A validator answered only if it found the whole site declared. In its epoch the site had a member that did not declare.
- The padding's time was counted from the least round trip of one to two minutes, so a longer route counted as missing bandwidth.

## Fix

- A validator does not declare while more than a third of stake in other sites knows no declaration, and at most a third does. Probes go only to sites that can answer.
- Every validator's probe is answered, within its budget of answers.
- The padding's time is counted from the least round trip of the last 10 s.

A trial after a fixed time without answers was rejected by reasoning: a faulty member could cause trials by its silence, and each delays the site's receipts.
The round trip of the same moment was rejected too, since a queue that drains would then pass for bandwidth.

## Tests

`TestSiteBesideAnEarlierReleaseReturnsAfterAShortCrawl`, `TestSlowSiteReturnsAfterAVoteHasMovedAFirmIntoIt` and `TestSlowSiteReturnsOnALongerRoute`.
