# The feed refused the cursor of an expiry from before a fork

It was a known issue, from a review of the fork's fixes by a model.

**Cause.** Such a cursor, like that of an empty page, has a time and no block, and only a height was compared with the fork's.

**Fix.** The gateway compares that time with the time of the last common block. Once that block is pruned, the answer is 409 as before.

**Test.** `TestCursorOfAnExpiryBeforeAForkStaysValid`.
