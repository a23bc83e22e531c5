# The feed, `find` and statements showed a derived ID for a return

Found by reading the code, by a model. The second attempt at a return, after a concurrent one has won, has a link key as its ID, since the first has consumed the `RtrId`.
Reports now show the `RtrId` from its details. `history` and `watch`, which list operations, still show the key.

**Test.** `TestTheSecondAttemptAtAReturnShowsItsRtrId`.
