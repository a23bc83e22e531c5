# After a standby's takeover the validator had no history, and `diagnose` found no problem

Case: `standby-takeover-loses-history`, found by an independent test of the operator's tools, by a model.

The history stayed on the replaced machine, which opens no port. The status listed only gaps above the first segment.

**Fix.** A history is expected from its member's admission, so the leading gap is reported. The new validator fetches what
its peers still have, and finds copied segments without a restart ([the rule](../../decisions/storage/complete-history.md)).

That left the segments from before the peers' retention to a daily `rsync` in the manual. Now the two machines
[exchange them through the remote signer](../../decisions/storage/history-of-a-standby.md).

**Tests.** `TestValidatorAndStandbyCompleteEachOthersHistory`, `TestLeadingGapsOfTheFirmAndOfItsParticipantsAreReported`,
`TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive`.
