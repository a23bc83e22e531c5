# Retries after a long stall stay unanswered for over 45 s (open)

The audit's profiles `large` and `backlog-wan` fail "progress after healing", in runs by a model: after the last fault, some IDs have no definite answer within 45 s of retries and cancels. No other check failed.

Each row is one run of `test/promises/run-matrix OUTPUT 5101 5101 PROFILE` on 32 cores.

| Profile | Commit | Other work on the machine | IDs without an answer |
|---|---|---|---|
| `backlog-wan` | 868244c2 | Three audits and other tests | 323 |
| `backlog-wan` | 517ae90f | Up to four cores | 8,964 |
| `large` | 517ae90f | Up to four cores | 18,416 |
| `large` | a75ba16f | Up to two cores | 24,152 |
| `large` | 84036ec, with its own audit | None | 921 |

Wrong guesses: that other work on the machine is the cause, and that the SDK's [failover from a slow link](go-client-stays-on-slow-endpoint.md) is. a75ba16f precedes that failover.

The cause is not traced, and no fix was tried. `large` alone brings the load average to about 100. At 517ae90f, 365,470 of its 500,054 submissions had an unknown outcome, which resembles
finding 5 of the [audit](promise-audit.md). The fixes since 84036ec add reads to cancels and retries, and may have made it worse; one run each does not show that.

No `TestKnownIssue` test shows it, since the runs need the whole machine and depend on its speed.
