# Repair could miss the only peer that has a block

**Found by** a reading of the repair code, by a model, and confirmed in a package test. It was not run on real processes.

**How it showed.** With 16 peers and two ranges that most peers lack, each range was requested from the same 8 peers in every attempt.

**Cause.** One attempt asks 8 peers, and all queries shared one rotation. If the peers of one pass over the queries are a multiple of all peers, the rotation repeats.

**Fix.** The fetcher remembers who has failed each of the latest 1,024 or more failed queries, and asks the others first.

**Test.** `TestEachQueryReachesTheOnlyPeerThatHasItsBlock`.
