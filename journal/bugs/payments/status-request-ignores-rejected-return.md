# A pacs.028 about a rejected return got ACSC from its sibling

An independent test of the fixes of the importer and the gateway, by a model, found it before any release
(`status-request-ignores-rejected-return`).
One pacs.004 had two returns of one payment without `RtrId`, and the ledger rejected one.

**Cause.** The index listed only settled returns under their original, so the other looked like the only one.

**Fix.** It lists a rejected return under its `MsgId` and its original's references, also for the blocks of release 0.4.0. Two candidates give
`PDNG`, and a rejected one alone gives `RJCT`. A scan of the failure events would have no bound.

**A sibling in no block** was still unknown to the index. An import now cancels a blinded marker of the `MsgId` and the original before it sends such a
message, and a request without an `RtrId` then stays `PDNG`. That costs the message one more block. Refusing every partial return an answer would have
failed the usual single return, and a key has no room beside an `RtrId`.

**A message of release 0.4.0** has no marker, and no block shows which release has sent it. So a partial return from before protocol 6 answers only a request
that states its `RtrId`, or if it has none, its amount. Release 0.4.0 answered no such request. An importer of 0.4.0 that still runs under protocol 6 is not covered;
a marker for every single return would cover it, for a further block and a permanent record each (`TestKnownIssueUnsentReturnOfRelease040IsAnsweredFromItsSibling`).

**Tests.** `TestStatusRequestCountsTheRejectedReturnsOfAMessage`, `TestStatusRequestAboutAnUnsentReturnIsNotAnsweredFromItsSibling`,
`TestPartialReturnOfProtocolV5IsNamedOnlyByItsAmountOrRtrID`.
