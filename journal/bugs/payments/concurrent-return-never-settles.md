# Of two concurrent equal returns, one never settled

Case `concurrent-return-never-settles`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** Two returns of 10 EUR with distinct `RtrId`s met in one block. One stayed `possible_duplicate`.

**Cause.** Each took the key of its form without an `RtrId`, which keeps that form from paying beside it. The ledger consumed the loser's ID.

**Fix.** If the winner has another `RtrId`, the run that got the duplicate sends the return again, without keys and with the link key of its `RtrId` as its ID. The index lists it under that `RtrId`.

**Options that lost.** Dropping the key lets both forms of one return pay. A lock in the gateway does not cover two instances. Resending on every later
import would pay twice where a firm has used a new `RtrId`.

**A run that ends between the attempts.** The first fix left that return a possible duplicate. A later import of the equal return now sends the second attempt,
unless another return of that payment and amount has settled since the first. That one may be its replacement, so the answer stays `possible_duplicate`.

**Cost.** One more block for the loser.

**Tests.** `TestConcurrentReturnsWithDistinctIDsSettleWithinTheOriginal`, `TestReturnIsResumedAfterARunThatEndedBetweenItsAttempts`.
