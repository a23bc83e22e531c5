# After a standby's takeover the validator had no history, and `diagnose` found no problem

Case: `standby-takeover-loses-history`, found by an independent test of the operator's tools, by a model.

The history stayed on the replaced machine, which opens no port. The status listed only gaps above the first segment.

**Fix.** A history is expected from its member's admission, so the leading gap is reported. The new validator fetches what
its peers still have, and finds copied segments without a restart ([the rule](../../decisions/storage/complete-history.md)). The manual says to copy the files daily.

**Not fixed in the program.** Nothing moves older segments between the two machines. A waiting standby has no key with which to
reach a peer or the API. Relaying files through the remote signer would add storage and a bulk protocol to the process that
guards the key.

**Tests.** `TestLeadingGapsOfTheFirmAndOfItsParticipantsAreReported`, `TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive`.
