# A devnet with 4,096 participants had an invalid genesis file

An independent test, by a model, found it with `devnet generate --participants 4096`.

**Cause.** Every member had the built-in volume, and their sum exceeded even the largest disk budget.

**Fix.** From about 1,200 members on, they share four fifths of that budget.

**Test.** `TestDefaultQuotasFitTheDiskBudgetWithTheMostParticipants`.
