# A feed event had a negative balance, which its schema forbade

Case `feed-balance-violates-schema`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** `balance` is the running sum of the entries, and the ledger applies only the net of a group's legs.

**Fix.** The schema allows the sign there. Giving every leg the balance after its group lost: hubs check that each balance is the previous one plus the amount, and indexes store these values.

**Test.** `TestBalanceBetweenOffsettingLegsFitsTheDescription`.
