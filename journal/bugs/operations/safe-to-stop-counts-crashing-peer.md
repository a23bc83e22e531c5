# `safe-to-stop` counts a peer between its crashes

Fixed later by [the rehearsal](../../decisions/protocol-5/stop-rehearsal.md). **Found** as a limit of the fix of [safe-to-stop-ignores-slow-link](safe-to-stop-ignores-slow-link.md), and reproduced in the simulator.

**How it shows.** One of four validators crashes every 15 s. Ten seconds after its fifth restart, another's verdict is safe for more heights than a confirmation takes.
That one stops, and the next crash stalls the chain until either returns.

**Cause.** The verdict depends on recent votes and acknowledgements, not on a peer's restarts. Only a crash during the confirmation restarts it.

**No fix was tried.** One needs a count of each peer's restarts, and a threshold that an upgrade and its rollback stay below.
The alert [`WickerlineCrashLoop`](crash-loop-fires-no-alert.md) has such a threshold, but fires only at the crashing firm.

**Test.** `TestKnownIssueSafeToStopCountsAPeerBetweenItsCrashes`.
