# The feed refused the cursor that it had returned

Case `feed-refuses-its-own-cursor`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** A start before September 2001 became a cursor whose time could be mistaken for a height, which the parser refuses.

**Fix.** Such a start is the cursor 0.

**Test.** `TestFeedAcceptsItsOwnCursorAfterAnyStartTime`.
