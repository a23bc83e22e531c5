# Of two concurrent equal returns, one never settled

Case `concurrent-return-never-settles`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** Two returns of 10 EUR with distinct `RtrId`s met in one block. One stayed `possible_duplicate`.

**Cause.** Each took the key of its form without an `RtrId`, which keeps that form from paying beside it. The ledger consumed the loser's ID.

**Fix.** If the winner has another `RtrId`, the run that got the duplicate sends the return again, without keys and with the link key of its `RtrId` as its ID. The index lists it under that `RtrId`.

**Options that lost.** Dropping the key lets both forms of one return pay. A lock in the gateway does not cover two instances. Resending on any later
import would pay twice where a firm has followed the manual and used a new `RtrId`.

**Cost.** One more block for the loser. If the run ends between its two attempts, the return stays a possible duplicate that has moved nothing, and needs a new `RtrId`.

**Test.** `TestConcurrentReturnsWithDistinctIDsSettleWithinTheOriginal`.
