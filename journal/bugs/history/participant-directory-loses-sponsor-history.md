# One participant's unreadable directory cost the sponsor its own history

Case: `participant-directory-loses-sponsor-history`, found by a review of the code and reproduced on real processes, by models.

If one history failed to open, no writer ran, and after six attempts the blocks were pruned for all. The count of attempts was
shared too, so one lasting fault ended the delay of pruning for every member.

**Fix.** Errors and that count belong to each member.

**Test.** `TestUnusableDirectoryOfAParticipantCostsOnlyItsOwnHistory`.
