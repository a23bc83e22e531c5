# `safe-to-stop` says yes although the remaining quorum needs a rate-limited link

Case: `safe-to-stop-ignores-rate-limited-link`, fixed later by [the rehearsal](../../decisions/protocol-5/stop-rehearsal.md). **Found by** an independent test of the clients, by a model, on real processes.

**How it showed.** One of four firms had 0.3 Mbit/s to two others, under 200 transfers a second. The firm that relayed for it got a yes and stopped.
Then 2 to 14 blocks committed in 60 s instead of 200, and transfers timed out.

**Cause.** A link counts as [slow](safe-to-stop-ignores-slow-link.md) from a round trip of one second. This one varied between 700 and 1,100 ms. Nothing measures a link's capacity.

**Failed attempt.** `unreachableRoundTrip` was lowered to `SlowRoundTrip`, 800 ms, which reports every link in the state `linkSlow`.

| Run with 800 ms | Result |
|---|---|
| Real processes, 0.3 Mbit/s, `--wait 40s` | Yes in 3 of 3 runs, then 7, 9 and 15 blocks in 60 s |
| The same with 1 Mbit/s | Yes, then 28 blocks |
| Simulator, 6,000 bytes a second | 9 of 10 verdicts safe, as with one second. No block in 10 s after the stop |
| Simulator, 12 validators short of processor time, no link fault | 12 of 1,441 samples report a healthy link. None reaches one second |

So the change keeps the bug, and can refuse stops on a healthy network under load. It was not committed.

**Not tried.** Reporting the peers whose votes arrive late would also depend on the load, and the finder saw no such warning at 1 Mbit/s.
A fix probably has to stop relaying during the confirmation, so that the links carry the load that follows the stop.

**Test.** `TestKnownIssueSafeToStopIgnoresARateLimitedLink`.
