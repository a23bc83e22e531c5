# Catch-up on a shared machine

## Problem

With 120 validators on 32 cores, `freeze` had a p99 of 3.1 s, and 10.6 s in another run. The onset cost nothing; the resume did.
A profile of those seconds showed 45 core-seconds in the 24 resumed validators: execution 12, decoding and certificates 6, the
queued frames 9, syncs 3. The launcher lets a validator that is not ready use every core, so 48 busy threads competed with 96
validators that need a fifth of a core each, in short steps. Every step then waited for whole time slices.

## Options

| Option | Verdict |
|---|---|
| The validator paces its catch-up by how late its timers are | Not built. Its own work makes its timers late too, so it would slow down on a machine of its own, where it must outrun the chain. |
| Sources serve less while they are short of CPU | Not built. A site that is behind serves itself, so the loop would have twenty times the gain there. |
| The validator lowers its own priority | Without privileges it cannot raise it again. |
| The launcher runs it under `SCHED_IDLE` | Built first: `freeze` 941 ms, `restarts-together` 1,006 ms. See below. |
| The launcher runs it at nice +10 | Kept. |

No deployment puts validators of different firms on one core, so the product gets no code for it. The launcher already gives
them cores, as separate machines would.

## `SCHED_IDLE` lost the quorum

In `random-faults` (seed 7), other programs took the machine's idle time. A site that had healed at 29 s was still behind at 54 s,
when the schedule, which counts it as healthy after 5 s, stopped 18 more validators. The chain stalled, and then drained its backlog
on a saturated machine: covered p99 44.8 s. At nice +10 the same seed gave 2.9 s. These are single runs beside other work, with
the data in memory; [performance](../../../docs/performance.md) has the figures of a quiet machine.

Readiness is now checked every 100 ms until it holds twice in a row. A process that has just resumed says that it is ready,
because it has not yet read its peers' heights.

## The price

On a quiet machine the last of 30 restarted validators votes after 13 s, where release 0.1.0 took 7.5 s and the target is 5 s. On separate
machines it takes 4.6 s. The work is about 60 core-seconds and the machine has 7 cores to spare, so only cheaper validators or a cheaper
replay can meet both that target and the one for latency. A nice value between 0 and 10 was not tried.
