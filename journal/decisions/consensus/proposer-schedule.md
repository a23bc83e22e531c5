# Proposer schedule

## Problem

Protocol 1 skips the validators that recent headers call absent. Six firms can choose those lists so that they propose every
block. Yet the lists are too slow for real failures: they take effect W heights later, and dead proposers write no headers.
The schedule must resist a third of stake, and skip a fifth of the validators within a second.

## Options

| Option | Result |
|---|---|
| A fixed schedule with nil votes | Cannot be steered, but each dead proposer costs a round and the heights built on it |
| Exclusions certified on chain | Take effect W heights late, need live proposers to get there, and must expire and be renewed |
| Signed suspicions from everyone to everyone | 14,000 messages per change, and validators disagree on the schedule |
| A fixed list of candidates per round, and a quorum's certificate to skip | Chosen |

A certificate concerns one round, so there is nothing to expire. It costs 120 small messages to one substitute, and nothing
in a healthy network. Requests leave up to W + 3 heights early, so a known failure costs no time, however many proposers in
a row it hits.

## What failed

- Holding back the prevote for an overdue proposer's block, so that its substitute wins the race, raised the healthy p99 from
  558 to 875 ms. Now the first substitute is in the same site, and each sees the other's proposal within a millisecond.
- Allowing a repeated block only to validators that had seen it made one equivocation cost five rounds. It now carries its
  first proposal.
- The rounds that everyone abstains from after a start penalized honest proposers.
- A restarted proposer raced with a substitute certified while it was down. The substitute now tells it.

## Results

Simulator, 120 validators on the reference network, 6 seeds, the first 20 s of each attack. A cell has the worst seed's p99,
the lowest share of honest blocks, and in bold the number of seeds that miss the target in the column's heading. Every honest transfer committed.

| Strategy | 1 firm: under 1 s | 6 firms: under 1.5 s, 90% | 39 firms: under 5 s, 55% |
|---|---|---|---|
| `steer` | 0.83 s | 2.04 s, 98% (**3**) | 3.99 s, 63% |
| `censor` | 0.58 s | 0.65 s, 95% | 0.68 s, 66% |
| `late` | 0.70 s | 1.08 s, 99% | 1.76 s, 68% |
| `race` | 0.90 s | 0.82 s, 96% | 1.24 s, 67% |
| `equivocate` | 0.75 s | 0.88 s, 97% | 1.82 s, 67% |
| `withhold` | 0.88 s | 1.79 s, 100% (**2**) | 6.99 s, 96% (**2**) |
| `drop` | 0.95 s | 2.11 s, 95% (**2**) | 7.46 s, 70% (**4**) |
| `hide-batches` | 0.82 s | 0.84 s, 95% | 0.93 s, 67% |
| `tamper` | 0.51 s | 0.50 s, 95% | 0.50 s, 66% |
| `forge` | 0.59 s | 0.62 s, 95% | 0.54 s, 66% |
| `mixed` | 0.90 s | 1.81 s, 97% (**1**) | 3.19 s, 70% |

With 24 validators and one seed, `flood` gives a p99 of 0.53 s for one firm, and 0.83 s for seven. In the traced misses, each
`withhold` candidate in a row cost 1.1 s, and under `drop` validators that had missed a quorum asked faulty peers for the block.
[further-strategies](further-strategies.md) has the fixes and later figures.

## What remains

- The schedule is public. Firms corrupted *after* an epoch's schedule is known can hold one long run of heights, though not a
  larger share.
- Penalties are local, and a restart forgets them.
- Each faulty firm gets one expensive turn before its penalty, so a short run with 39 of them is mostly such turns.

## Runs of heights

The schedule has runs of two heights by one proposer. [Throughput](throughput.md#runs-of-heights) has the
figures at high rates.

Consecutive heights by one proposer or site save the hop between proposers, which should matter only when blocks are large.
At 4,000 transfers a second they change nothing (simulator, 36 validators, one seed, p50 / p99 in ms):

| Run | Steady | A fifth frozen |
|---|---|---|
| None | 366 / 476 | 379 / 565 |
| 2 by one proposer | 365 / 503 | 385 / 565 |
| 4 by one proposer | 370 / 484 | 385 / 580 |
| 2 by one site | 364 / 473 | 384 / 561 |
| 4 by one site | 370 / 482 | 382 / 555 |

## Substitutes that lost through no fault of theirs

With runs of two heights, the test of a restored validator's schedule failed: an honest substitute's proposals lost, and it was
penalized for that. The test is unchanged. There were three causes.

- The skipped candidate had already proposed the second block of its run, on its own lost first block. Validators prevoted nil on
  that orphan instead of waiting for the substitute that they had asked for. They now wait.
- The substitute itself prevoted on the stored proposal while its own was being synced. It now defers the stored one.
- A third of stake had prevoted earlier candidates' blocks, so no new block could win. A substitute that sees this no longer
  proposes, and a validator that sees it ends its wait at the next deadline. My first version only kept the substitute silent; the
  others then skipped it as missing, which was the same penalty a second later.

## A graceful stop split rounds

On two busy cores, 2% of the runs of `TestGracefulRestartsFailNoRound` lost a round. The logs showed the stopping validator and its
substitute proposing in the same millisecond. Failures by version, with the test unchanged:

| Version | Failed runs |
|---|---|
| As it was | 1 of 54 |
| It does not propose once it has requested its own skip | 4 of 260 |
| It also announces the stop only after its proposal has left | 4 of 235 |
| It waits for that proposal's prevote quorum instead | 7 of about 250 |
| It also proposes nothing once it is stopping | 0 of 248 |

Its own request was made only at the next lookahead, up to 20 ms after the announcement, so the first rule rarely applied. The last rule
was not tried without the wait.

## A failed round in the test of graceful restarts

`TestGracefulRestartsFailNoRound` failed once, at a load average above 100 on 32 cores. The round was at height 33, and the stopping validator still voted at
height 50, while a stop ends a few heights after its announcement. So the round preceded the stop. The test assumed that with a `propose_timeout` of 20 s only a stop can fail a round. But peers
skip a silent validator whatever that timeout, and its late proposal can then split the round with its substitute's. Four validators under load, with that timeout and no restart, were paused 16 times
for each duration: pauses of about 0.3 s and 0.7 s failed no round, and those of about 1.2 s failed one. That the test met such a pause is an inference, since its logs of that height were not kept.

That guess was half right. With six copies of the test on two cores, 3 of about 20 runs failed, and 5 more with debug logs. In all five, heights just before had taken 0.7 to 1.0 s, because
a process waited for a core or a sync. Its peers then skipped it for three missing votes or for its fence, never for an overdue probe, which my first correction of the test had required.

- **The product.** In four of the five, the skipped validator sent its proposal within a millisecond of its skip certificate or after it: the proposal had been signed, and waited for its sync. The voter's
  release now withdraws such a proposal, and likewise a substitute's that can no longer win. A stop also waits longer for its open proposals, since 500 ms did not cover such a machine.
- **The test.** No rule prevents every race of a starved proposer with its substitute. The test now reads every height from the logs, and still needs one restart of each validator without a failed round.
  It repeats a restart only if a height just before the failed one took 300 ms. `TestGracefulStopAtAnyTimeFailsNoRound` has no exception, for 32 simulated stops.
