# Retries after a long stall stay unanswered for over 45 s

The audit's profiles `large` and `backlog-wan` fail "progress after healing", in runs by a model: after the last fault, some IDs have no definite answer within 45 s of retries and cancels. No other check failed.

Each row is one run of `test/audit/run-matrix OUTPUT 5101 5101 PROFILE` on 32 cores.

| Profile | Commit | Other work on the machine | IDs without an answer |
|---|---|---|---|
| `backlog-wan` | 868244c2 | Three audits and other tests | 323 |
| `backlog-wan` | 517ae90f | Up to four cores | 8,964 |
| `large` | 517ae90f | Up to four cores | 18,416 |
| `large` | a75ba16f | Up to two cores | 24,152 |
| `large` | 84036ec, with its own audit | None | 921 |

Wrong guesses: that other work on the machine is the cause, and that the SDK's [failover from a slow link](../clients/go-client-stays-on-slow-endpoint.md) is. a75ba16f precedes that failover.

At 517ae90f, 365,470 of the 500,054 submissions of `large` had an unknown outcome.

## Causes

| Cause | Change |
|---|---|
| Retries after a timeout were new batches, and a slow network made clients fail over | [A retry adds no work](../../decisions/clients/retry-storm.md) |
| The audit waited for every call before each round of retries. Six repeats of a change waited for the governance quota for 39 s, in which 26,028 IDs were not retried once | A round waits at most 5 s. It still sends all retries at once, and the limit of 45 s is the same. A violation now names the ID's last error |
| Under protocol 5, the busiest firm drained only 500 operations a second, at its `load` quota. Each repeat with an alias, and each late answer to a hold, paid for two reads from disk | The ledger charges only for old records that an operation finds |

The third showed only once the second was gone: the audit's first wait had no limit, and so had hidden a drain of 57 s. A wrong guess was that lookups of late answers were slow; no goroutine waited for one.

| Run of `long-partition`, seed 5101, on a busy machine | Result |
|---|---|
| 6 validators at 1,000 scenarios a second, before the third change; three runs | 25 to 29 IDs without an answer |
| The same with a `load` quota of 256 MiB/s | Passed; every ID had its answer 8 s after the last recovery |
| The same with the third change and default quotas | Passed |
| `backlog-wan` itself with the raised quota, confined to six shared cores | Every ID had its answer, but the first receipt after the partition took 38.7 s, which fails |

## On a whole machine

`backlog-wan` passes with seed 5101 at 0fcb5111, at a load average of 100 on 32 cores: the first new receipt came 13.6 s after the last fault. The probe waits behind its firm's share of a backlog
of 270,000 operations, so that time follows the processors, and six cores cannot meet 30 s. A run that had seemed to hang spent 7.5 of its 9.5 minutes in the checks and forgeries of 616,000 submissions.

`large` failed with seed 510731 for two reasons, both in the test bed. Its load leaves at most one of 32 cores idle, on a quiet machine too. Its thousands of unanswered IDs are a consequence: the audit
retries none after a failed recovery.

| Run | Result | Cause | Change |
|---|---|---|---|
| 0542aa28 and later, a busy machine | Two validators not ready after 90 s; one logged nothing for 15 s | The launcher gave a validator that was not ready a ninth of the others' weight, without a limit. Without spare time it fell further behind | It has the usual weight after 10 s |
| With that change, a quiet machine | A restarted validator not signing after 92 s | The audit restarted 18 duplicated validators one after another. This was the ninth, which fits 10 s for each; its log was lost | Each pass visits all remaining validators |
| With both, a busy machine | Passed. All signed after 20.4, 20.3 and 24.4 s | | |

No limit of the audit changed. That is one passing run of each profile. A wrong guess about the second failure was a validator that cannot find its fence.
