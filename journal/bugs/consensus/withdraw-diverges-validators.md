# One member's withdraw made validators diverge, and the chain did not restart

Case: `withdraw-diverges-validators`, found by a review of the code, by a model.

**How it showed.** Under protocol 4 a member opened a hold whose ID was a group's withdrawal ID. Under protocol 5 its withdraw
had the `original_outcome` `settled` or `hold_opened`. Validators that replayed the block exited with "local state diverges".

**Cause.** `findIDs` replaced a log's record by the open hold's copy whenever a filter said that the key might be a hold. That
filter follows the locally committed height. The two records differ in their kind, which protocol 4 did not record.

**Fix.** The open holds are read only for a key that no log has. Release 0.4.0 may have certified either result, and both leave
one state, so under protocol 5 `Execution.SelectResults` takes the results whose root the header has. Validators neither pool nor
propose such a withdraw, which could only get `conflict`. Protocol 6 has one result.

| Option | Verdict |
|---|---|
| Only correct `findIDs` | A stored block with the other result would stop every replay |
| Try two results for a block | Too few: a proposer that has committed one hold and not a later one mixes them. There is one variant for each depth of the pipeline |
| Pass the expected root into `Execute` | An order executes before its header has a root, and the proposal reuses that execution |

**Wrong guess.** The extended equivalence test first passed on the faulty code. Its random votes cut every ID retention to
seconds, and then the filter is always true.

**Cost.** Up to ten results trees for a block that has such a withdraw and does not match.

**Tests.** `TestValidityAndResultsDoNotDependOnCachesOrSnapshots` now also replays each chain with commits up to 8 blocks behind,
and with every filter true. `TestWithdrawWithTheIDOfAnEarlierHoldHasItsCertifiedResult`, and
`TestEitherCertifiedResultOfAWithdrawIsDecidedAndReplayed`. On real processes, release 0.4.0 stored
592 of one result and 28 of the other, and this release caught up over them and replayed them.
