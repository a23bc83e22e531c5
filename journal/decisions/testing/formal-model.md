# Formal model

## Problem

The consensus rules extend the Tendermint paper with heights in flight, restarts, a rejoin fence and several
shortcuts. The paper's proofs cover none of these, and random simulation rarely reaches the schedules that break
liveness. The model had to give exhaustive results within a few minutes of CI.

## Options

**Tool.** Spin was chosen without trying Quint: it searches exhaustively by itself and comes from Debian.

**One model or several.** Liveness under partial synchrony does not fit a fully asynchronous search, so it is split
as in the paper's proof. `consensus.pml` checks safety and that no state is a deadlock; `termination.pml` runs
synchronous rounds from arbitrary locks. The fence depends only on heights, so it has its own model.

**State space.** The Byzantine validator is implicit, votes are counts, and the honest validators are sorted.

| Step | Effect |
|---|---|
| First version | 538,887 states for 3 rounds; 4 rounds and 2 heights did not finish in 40 s |
| Clear vote counts that can no longer reach a quorum | 96,299 states for 3 rounds; 4 rounds in 9 s, 2 heights in 14 s |
| `rejoin.pml` with each key's highest signed height | Two wipes did not finish in 40 s |
| Replace that height with its upper bound at the time of the disk loss | 774,357 states, 2 s |

Two heights with three rounds each reached the 5 GB limit after 29 million states and 8 minutes. With hash
compaction the search finished: 82,723,548 states, 3.6 GB, 13 minutes, no violation.

## Findings

The first two were found by reading the code against the paper's proofs, before the model existed. Each old rule is now a variant, and Spin confirms that
it fails and that the new one holds.

**A restart could stall a height for ever.** B, C and D precommit in round r, and only A receives D's precommit. A
has not voted in r; it times out into r+1, prevotes there and restarts. D stays down. B and C hold two precommits, A alone
is too little to skip to, and A may no longer sign in r. The paper avoids this by reliable gossip, but A's copy of D's
precommit was in memory. Logging each round's justification would cost a certificate per round. Instead the prevote and
precommit timers also count validators that are seen in a later round, which affects timers only.
Variant: `BUG_TIMERS_IGNORE_LATER_ROUNDS`.

**Ending a round on nil precommits allowed a livelock.** The shortcut looked free, since no block can be decided in
such a round. But the precommit timeout has a second job: it lets a late lock reach the next proposer. In each round
the Byzantine validator shows its prevote to one honest validator that does not propose next, and joins the other two in
a nil quorum. Spin runs this for 100 rounds. The shortcut now applies in rounds 0 to 2, or after a nil prevote quorum.
With that, five rounds do not always suffice and six do. Variant: `BUG_NIL_SHORTCUT_IN_EVERY_ROUND`.

**The fence is tight.** H + W fails, and so does counting the validator's own stake.

**A restored disk counts as faulty while it answers.** The fence's proof assumes that honest responders report at least
their synced height. A restored validator does not, until it notices. One restored, one wiped and one Byzantine validator
of four give a counterexample; two wiped disks do not, because a lost log does not answer. This is recorded as a limit.

## A wrong first version

The first `termination.pml` let honest validators ignore their locks in the Byzantine proposer's rounds. That is
sound for a proof, but a counterexample could then be an artifact. The bug variants now run with `NO_HIDDEN_QUORUMS`,
under which that proposer only re-proposes quorums that an honest validator knows.
