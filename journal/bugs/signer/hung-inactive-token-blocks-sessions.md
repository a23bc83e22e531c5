# The hung token of an inactive key blocked the signer's sessions

**Found by** an independent test of the operators' tools, by a model, as a lead. Confirmed with SoftHSM on real processes.

**How it showed.** The first of `consensus_keys` was in a token whose login hung, and the active key was a file. A restarted validator did not vote in 30 s.

**Cause.** A session starts with a test signature of the first key that works, under the session's mutex. A hung token fails after 10 or 20 s, and the
validator waits 2 s. By reading, each abandoned request also kept one of the signer's 64 connections, as did the requests for that key's peer identity.

**Fix.** The test and the statements wait 2 s for a key. After that the key fails at once, and one call at a time in the background detects its recovery.
Ballots still wait for their key.

**Considered.** Testing all keys concurrently would try a wrong PIN once for each. A shorter timeout would refuse slow tokens that work today.

**Cost.** The first session after a token hangs opens 2 s late for each hung key before the one that works. The first request after its recovery may fail, and is repeated.

**Test.** `TestHungTokenOfAnInactiveKeyBlocksNeitherSessionsNorTheOtherKey`.
