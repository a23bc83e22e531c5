# Retired keys forged a receipt for an offline verifier

Case: `retired-keys-forge-new-receipt`. Found by an independent test of the clients, by a model.

A block of an ended epoch must not be later than the lowest verified block of a later one. The cache kept only the highest commit, so each command moved that bound to the
present, and `receipt verify` accepted a payment that retired keys had certified after their epoch.

The cache now keeps the lowest verified commit of each epoch. That alone still fails for a client whose first read comes long after the change, so a client with a cache file
also reads the first block of each epoch that it learns, for at most a second and once per process. If that block is pruned, the earliest block that it has seen stays the bound.

Cost: one more commit per epoch in the cache, which is verified at each start.

Test: `TestCacheKeepsTheEndOfAnEpochForAnOfflineVerifier` in `client`.
