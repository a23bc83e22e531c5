# A repeat of an atomic request got 422 while its first copy settled

An independent test of the fixes of the importer and the gateway, by a model, found it before any release
(`atomic-repeat-refused-while-it-settles`).
About 1 in 15 overlapping repeats of 400 legs was told that some legs were new and others settled.

**Cause.** The legs are searched one by one while the index advances, so a block could arrive between two searches.

**Fix.** If any leg has a use, the unused ones are searched again. The index stores a block at once, so one more pass is enough. A lock over all
searches would delay the index behind every atomic request.

**Test.** `TestSearchesForTheLegsOfAGroupAreRepeatedIfItsCopyIsIndexedBetweenThem`.
