# The documented change of a sponsor left a gap in the participant's history

Case: `sponsor-change-leaves-history-gap`, found by an independent test of the operator's tools, by a model.

The new sponsor wrote nothing between the copy and the vote, and reported only its own firm's gaps.

**Fix.** A validator continues every history that has a directory, whoever the sponsor is, and reports the gaps of those
that it keeps ([the rule](../../decisions/storage/complete-history.md)). Reversing the manual's two steps lost, since either order now works.

**Cost.** A previous sponsor keeps writing until its operator deletes the directory.

**Tests.** `TestHistoryContinuesAfterARemovalAndBeforeAChangeOfSponsor`, `TestLeadingGapsOfTheFirmAndOfItsParticipantsAreReported`.

**A later fault.** Case `gap-runbook-copies-other-firms-history`, found by an independent test of this fix, by a model. The runbook
and `history_gap` told a new sponsor to copy all of the old one's `data/history/`, whose own segments then counted as damaged.
Both now name the participant's directory. Test: the monitor's case "directory of a participant's history".
