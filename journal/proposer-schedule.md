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

## What remains

- The schedule is public. Firms corrupted *after* an epoch's schedule is known can hold one long run of heights, though not a
  larger share.
- Penalties are local, and a restart forgets them.
- Each faulty firm gets one expensive turn before its penalty, so a short run with 39 of them is mostly such turns.

## Runs of heights

Consecutive heights by one proposer or site save the hop between proposers, which should matter only when blocks are large.
At 4,000 transfers a second they change nothing (simulator, 36 validators, one seed, p50 / p99 in ms):

| Run | Steady | A fifth frozen |
|---|---|---|
| None | 366 / 476 | 379 / 565 |
| 2 by one proposer | 365 / 503 | 385 / 565 |
| 4 by one proposer | 370 / 484 | 385 / 580 |
| 2 by one site | 364 / 473 | 384 / 561 |
| 4 by one site | 370 / 482 | 382 / 555 |
