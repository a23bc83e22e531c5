# Damage to the first segment's first frame made pruned blocks look damaged

**Found by** the simulator, seed 938383 at 5bf6a7d0. It did not run on real processes.

**How it showed.** After a flipped bit and a restart, a validator reported heights 29 to 39 as stored. Reading block 29 failed with a missing segment file.

**Cause.** A block is stored before its commit, so the first commits of a segment refer to blocks in earlier segments. Pruning removes those, and
the base lies above them. Only the segment's first frame lists them. If it was damaged, `Open` took the segment's first height as the base.
No retained block was lost, but the validator offered up to a pipeline's depth of pruned blocks to peers, and reported them as damaged.

**Fix.** `Open` then derives the base from the commits: it lies above the highest one that refers to a removed segment. The next intact first frame bounds the search.

**Cost.** With such damage, each start reads up to 1,024 commits, until that segment is pruned. At first it read the whole segment, and its index again for each damaged commit:
50 s for 80,698 heights (`damaged-first-segment-delays-start`, found by an independent test, by a model; `TestSearchForTheBaseOfADamagedLogIsBounded`).

**Tests.** `TestDamagedFirstFrameOfAPrunedLogDoesNotLowerTheBase`, and the seed in `TestSeedsThatOnceFailed`.
