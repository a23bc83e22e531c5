# Which heuristics measurably help

## Problem

About 140 constants tuned release 0.1.0, most of them added after one slow run and never measured alone. Several ideas were
also written more than once.

## Merged

| Idea | Now | Left apart |
|---|---|---|
| Growing delays | `backoff.ComputeDelay`; `backoff.Period` for the three measures that last four times as long when a fault returns | Round timeouts, which grow by half as in the paper; the retransmission interval, which is linear; the hold-down of a link; the SDK's directory refresh |
| "The peer is down" | One detector in `peers`, read through `IsSuspected` | `HasFailedProbe`, which ignores hints; protocol 1's absence, which is frozen |
| Two-generation sets | `recent.Map` | |
| Missing batches | `batchSet` in `batches.Assembly` | |
| Replacing a file | `replaceThrough` in `disk` | The SDK's cache, which must build without that package; the ID index's runs and the conversion of a history index, which keep the file open |
| White-box ledger models | `ledgermodel` | The black-box audits |
| Resending a batch | `Router.SendBatch` at the origin, and `relay/resend.go` on the way | The triggers, which are measured below |
| Scheduling downloads | Not merged. Blocks are ranges that any peer has and that verify alone; a snapshot's parts belong to one origin, which is to blame. They share only `blocksync.Source` | |

## Method

A scratch build had a switch that removes one heuristic. Each ran in `wickerline-sim latency` with 36 validators, for 8 to 28 s,
in the scenarios that should need it, with the seeds of the unchanged build. Figures are the change of p99 in ms, seed by seed.

As a control, 3 µs were added to the vote bundle's delay. That alone moved p99 by -78 to +58 ms in `steady`, `burst`, `freeze`,
`lossy` and `crawl-site`, and by up to 185 ms in `site-outage`, `random-faults` and `mixed` (six faulty firms). I had expected to
resolve 10 ms with three seeds. They resolve only what is large, or has the same sign everywhere.

## Removal hurts

| Heuristic | Without it |
|---|---|
| The first fetch waits 40 ms | 80% more frames and 130% more bytes across sites in `steady`: the fetches start redundancy |
| Ending a step whose quorum is impossible | `mixed` +344, +253 |
| Resending through a new relay | `freeze` +141, +126, -4; the maximum +267, +311, +125 |
| Broadcasting again what a slow link delivered | `crawl-site` +66, +122, +148; `random-faults` +80, +98 |
| Routes through a third site | `steady` +63, +47, +37; p50 +9, +11, +7 |
| Extending the propose timeout for a fetch | Changed two of eight runs' p99: +240 and +106 |
| A link's peak delay in its timeout; lateness in the overdue slack; fetching through the site's relay; the grace before a block download | In `lossy`, 35%, 22%, 24% and 12% more bytes across sites. Removing the direct copy below gave 19%, so this may be chance |
| Requesting an overtaken proposal at once | Of 20 runs of `random-faults` and `mixed`: +548, +340, +260, +135, and none better than -132 |
| Broadcasting a resubmitted batch at once | Of the same 20: +260, +121, +121, and none better than -102 |
| A proposal's two copies enter at different validators | `freeze` unchanged. In `mixed` the maximum rose by over 500 ms in one of two runs, and in three of ten together with the three of the next table |

## Removal was tried and taken back

| Heuristic | Without it |
|---|---|
| A direct copy of a proposal for the next proposers | `steady` +22, +4, +2 |
| A next proposer is its own collector | `steady` +30, +3, -1 |
| 2 ms of fetch timeout for each missing batch | `burst` identical; `crawl-site` -45, -37, +33; `mixed` +16, -49 |

Removed together with the last three of the previous table, over eight or nine further seeds, the mean change was +1 ms in `steady`,
+6 in `freeze` and `lossy`, and 0 in `crawl-site`; at 30,000 transfers/s with a freeze it was +62, +321 and -310.

So I removed them, and each set that I tried failed another test of `test/simulation/latency`: all three, a failed round with an abstaining
proposer; the last two, p99 1,038 ms under `slow-probes`; the last alone, p99 above 1 s under `drop`. All three stay, and no
heuristic was removed. I doubt that they cause those results. More likely the tests pass with little margin on their one seed,
and any change of timing draws again. Their limit of 1 s for one faulty firm should then be measured over many seeds.

## Not decided

These stay. The runs did not show a gain, and could not have shown the one that they were written for.

| Heuristics | Result | Why it says little |
|---|---|---|
| Collectors by byte count; the usual duration in retransmissions; the propose slack | Identical runs, or within 4 ms | They act in overload, and the model has no competition for cores |
| Early vote bundles; probing the whole site after a missed heartbeat; the probes' stride; sharing a download within a site | Within the control; early bundles cost 12% of the frames | They are for sites of 20, and these had 6 |
| Handover; resending on a detour; doubling the hold-down; resending a passed-over batch | -190 to +192, with both signs | Their effect is in the first second of a fault, or on the slow site's own transfers, whose p99 the fault's length sets |
| Draining the precommit queue | `steady` +45, +25, +10, like the control | It is for protocol 1 |
| Reporting late voters | Within the control | It keeps a far site from being reported absent |
