# A long `block_retention` turned the history's filler off

Case `block-retention-loses-history`. **Found by** an independent test of the filler's fix, by a model.

**How it showed.** A validator that keeps blocks for 510 s returned after 148 s of an ID retention of 150 s. It lost 5 to 14 confirmed payments from its history, in 3 of 6 runs.

**Cause.** The filler leaves the newer half of the retention to the backfill. It took the validator's own retention, although the peers prune by theirs.

**Fix.** Both of its judgements of what peers keep use the ID retention.

**Test.** `TestHistoryStaysAheadOfPeersThatKeepFewerBlocksThanTheValidator`.
