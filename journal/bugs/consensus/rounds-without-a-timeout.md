# A stalled height passed 160 rounds a second

Found when `TestKnownIssueLockWithoutItsBlockStallsTheChainIfEveryPrevoterIsLost` took over ten minutes instead of 0.4 s, after changes to the rejoin.

**Cause.** Three of four validators are locked on a block that nobody has, so all prevote nil at once. The fourth is down, and the turn of an
unconnected proposer ends without a timeout. No round waited for anything, and the work per round grows with the signing log. Commit 157b681e
passes rounds as fast at first. Later one validator's precommit is 0.8 s late in each round there, for a reason that was not traced.

A wrong guess: that copying the logged votes was the whole cost. Without that copy the test still exceeded a minute.

**Fix.** From round 256 on, an unconnected proposer costs its timeout. The height reached round 3,006 within 22 s before.

**What remains.** If every validator is connected and locked on a lost block, no round waits (from the code).

**Test.** `TestRoundsInWhichAllPrevoteNilSlowDown`.
