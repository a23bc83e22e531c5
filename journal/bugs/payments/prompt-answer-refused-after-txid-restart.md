# The first answer to a hold is refused if an ended hold had its references

Case `prompt-answer-refused-after-txid-restart`, found by an independent test of the importer, by a model.

Steps: daily files reuse a `TxId` and `EndToEndId`. An answer by those "fits 2 payments" if its `CreDtTm` is in the second of the hold's block, or has no zone.

Cause: such an answer may precede the hold, and so be [a repeated answer to the ended one](zoneless-late-answer-accepts-other-hold.md). `OrgnlMsgId` does not exclude that, since it may be a forwarder's.

Open, with no fix tried: reverting the rule, or deciding by `OrgnlMsgId`, would let a repeated answer accept another hold. `OrgnlUETR` or the hold reference selects the hold, as the manual now says.

Test: `TestKnownIssueFirstAnswerWithAnEarlyCreationTimeIsRefusedIfAnEndedHoldFitsIt`.
