# A replay did not continue after its damaged block was repaired

Case: `replay-not-resumed-after-repair`.

**Found by** an independent test of the storage fixes, by a model, on real processes.

**How it showed.** Each of four validators had a different damaged block above its checkpoint. All repaired it from the others, and yet
kept asking for a snapshot, which none of them could serve.

**Cause.** Only a start and a snapshot ran the replay.

**Fix.** While its ledger is missing, a validator reads the next block once per second in the background. Once that succeeds, after a repair or a
backfill, it builds its components anew as after a snapshot, which continues the replay.

**Cost.** The replay runs on the consensus thread of a validator that is suspended anyway. A snapshot download in progress is abandoned for it.

**Test.** `TestReplayContinuesOnceItsDamagedBlockIsRepaired` in the simulator.
