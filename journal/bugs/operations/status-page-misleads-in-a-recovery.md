# The status page misled during a recovery

No case with a script. **Found by** an independent test in a browser, by a model, in release 0.4.0.

**The check came first.** `TestNoReportBlamesARunningValidatorInARecovery` reads the report of seven simulated validators every 100 ms, while one or three are killed or paused for 9 s
and return. One report is read during the pause. All 16 runs failed before the fixes. It runs in simulated time, since on a busy machine a running validator really is late.

| Symptom | Cause | Fix |
|---|---|---|
| For 1 to 2 s, firms that never stopped "lack a working connection" | Peers announce their unreachable peers every 2 s, so each claim about a returned validator was older than its return | Links of a validator that has returned within 5 s do not count |
| A resumed validator reported a stall of a healthy chain | A request of the pause is served before the first turn, which notices the pause | An expired status means `HasJustResumed` |
| Downtime showed as commit latency | Every block's age counted | Only a block that a ready validator has not missed has a latency |
| Each refresh cleared the selected text | It replaced every node | Unchanged nodes stay |

**Wrong guess.** The first rule seemed enough. But a paused validator sees no peer return, and reads the claims of its pause. So it ignores all claims for 5 s.

**Cost.** For those 5 s, the margin omits a link that has really failed. `safe-to-stop` does not rely on it: it counts no validator that has just returned, and rehearses.
Text that changes, such as an age, still loses its selection.

**Other tests.** `TestMissedBlocksHaveNoLatency`, and `data-selection` in `TestStatusPageRendersInABrowser`.
