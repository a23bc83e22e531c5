# A pacs.028 about a rejected return got ACSC from its sibling

An independent test of the fixes of the importer and the gateway, by a model, found it before any release
(`status-request-ignores-rejected-return`).
One pacs.004 had two returns of one payment without `RtrId`, and the ledger rejected one.

**Cause.** The index listed only settled returns under their original, so the other looked like the only one.

**Fix.** It lists a rejected return under its `MsgId` and its original's references, also for the blocks of release 0.4.0. Two candidates give
`PDNG`, and a rejected one alone gives `RJCT`. A scan of the failure events would have no bound.

**Limit.** A sibling that never reached a block is unknown to the index. An `RtrId` avoids that.

**Test.** `TestStatusRequestCountsTheRejectedReturnsOfAMessage`.
