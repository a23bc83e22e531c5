# One unreadable sector prevented the salvage of its segment

**Found by** a reading of the repair code, by a model, and confirmed in a package test. It was not run on real processes.

**How it showed.** With no peer that has them, a bad sector in a frame of 58 commits cost all of them.

**Cause.** The [salvage](flipped-bit-costs-a-frame.md) read the segment in one call, and ended at its error.

**Fix.** It reads by pages, with zeros for an unreadable one. Each block is verified as before.

**Limit.** A start still takes no commits from a last frame with an unreadable page. The error may be temporary, and the retained segment then yields all of them.

**Test.** `TestUnreadableSectorCostsOnlyTheCommitsOfItsPageWithoutAnyPeer`.
