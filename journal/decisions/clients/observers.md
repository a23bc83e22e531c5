# Observers

## Problem

Firms want read replicas, regulators a copy, and someone an archive, all without stake. Such a node must not slow consensus,
must add no traffic between sites, and must not pass old state for current.

## Options

| Option | Against it |
|---|---|
| A validator with stake 0 | Changes the epoch's encoding and rules, and enters every bitmap, relay rotation and failure detector. |
| An ordinary peer outside the epoch | Many loops run over all connected peers: rejoin requests, broadcasts, fetch and download sources, the claimed height. Each would need a filter, and a missed one is a dependence on a node without stake. |
| A client of `StreamBlocks` | Has no snapshots and no repair, and needs a payment key. |
| A replica that runs only catch-up, served by a component of its own (chosen) | One more round trip inside the site per block than a push. |

On a validator, `observation.Feed` holds the observers apart from the peer table, so no other component can see them. It
sends a probe per applied height and answers the three catch-up requests, with the usual budget and the reads off the
thread. The downloader already requests at once when its last block was downloaded, so following needed no change there.
Validators never dial, so an admission needs no address.

Admission is governance state, not part of `chain.Member`: observers hold no accounts, and the clients' list of members and
encryption keys stays as it is. So a client cannot prove an observer's key from the chain, and pins it in its profile. That
is also the safer default: a client talks only to observers that its firm has chosen.

## When is it current?

A validator asks a quorum. An observer has one site, a sixth of the stake.

- The highest claim of its sources: one faulty validator could keep it from ever being ready.
- The word of one source: one faulty validator could keep it on an old state.
- The certified block time alone: cannot be forged, but idle blocks are 2 s apart, so it needs seconds to notice anything.

It uses the last two together: some ready source's height of at most 1 s ago is applied, and the block is at most 5 s old. A
lying source then gains at most 5 s. The price is that an observer answers nothing during a stall, where a validator can.

The rule for snapshots needed a change too. "More than a third of stake reports the block pruned" is never true in one site,
so for an observer it is "all of its sources". The first test of this used `snapshot_gap` and an empty disk, and failed
because 200 blocks arrived before a snapshot could; it now lets the source prune.

An observer measures no round trips, and the downloader assumed 400 ms for a node outside the epoch. One frozen source would
have held it for 4.5 s; it now assumes the local 10 ms.

## Submissions

Forwarding them would put an observer on the path into the mempool, and a refusal by the validator would not reach the
client. It refuses them as not ready, and reports that on the stream too. Otherwise the SDK's probes would find it ready and
return to it after every block.

## Measurements

The runs of [remote-signer](remote-signer.md#measurements), with `--observers-per-site 1`, at a load average of 31 to 108:

| Network | Observers | p99 by seed, ms | Median | Median p50 |
|---|---|---|---|---|
| Reference | 0 | 501, 527, 542, 512, 491 | 512 | 372 |
| | 6 | 498, 500, 516, 508, 486 | 500 | 367 |
| No topology | 0 | 40, 33, 34, 39, 37 | 37 | 20.6 |
| | 1 | 35, 56, 36, 42, 35 | 36 | 20.9 |

Observers cannot make the chain faster, so the 2.5% between the medians is noise; the runs without them spread by 10%. No run
on the reference network was slower with observers, but showing a bound of 3% needs a quiet machine.

On 8-core machines that the run itself kept 75 to 80% busy, six observers beside 12 validators changed p99 by -2.0, +2.0, +11.4,
-1.7 and +2.5%. They competed with the validators for the cores, which a deployment's do not.

So each observer got a two-core machine of its own, in the runs with a machine per validator. `bench` cannot place them there, so
they were admitted and started with the commands of the deployment guide. Each was ready at every poll, once a second.

| Observers | p99 by seed 3 to 6, ms | p50, ms | Mean CPU of a validator, cores |
|---|---|---|---|
| 0 | 499.2, 507.4, 477.5, 482.5 | 391.3, 381.2, 381.9, 381.3 | 0.464 |
| 6 | 500.1, 506.7, 480.1, 484.9 | 392.1, 380.9, 383.0, 383.0 | 0.471 |

That is -0.1 to +0.5% of p99. No client read from the observers meanwhile.
