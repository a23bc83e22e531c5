# The consensus core and its durability order

## Problem

The core must be small enough to review against the paper, run unchanged in a simulator, and allow several heights in
flight. A vote that leaves too early, or a lock whose block is lost, breaks a promise only after a power loss, so
ordinary tests would not show it.

## Decisions

**One machine per height, level-triggered.** `consensus.Machine` stores inputs, and `Advance` applies rules until none
is enabled. The alternative, an edge-triggered machine with one transition per input, needs every rule re-run by hand
when a parent commits or a block finishes executing. Here pipelining is one flag: an inactive machine runs only the
propose step of round 0. Validity is a function that the machine calls, since a block that is valid on an undecided
parent becomes invalid when that parent loses.

**The whole validator is the state machine, not only the core.** Relay, catch-up, rejoin and the sync queues live in
`replica`, whose only asynchronous primitive is `RunAsync`. The bugs that the simulator later found were in those
parts and in the schedule, not in the voting rules.

**A batch ID covers its signature.** The first sketch hashed only the body, so that a copy with a bad signature would
simply be dropped. But then a certificate says nothing about the signatures, and catch-up would have to verify each
one, or store and serve whatever a peer sent.

**A stateless proposer schedule.** Tendermint's priority accumulator is state that snapshots must carry and that
exclusions disturb. Systematic sampling around a circle of stake needs only the height, the epoch and three headers, is
exactly stake-weighted, and visits the sites in order. At most a third of stake can be excluded, so faulty proposers
cannot keep round 0 to themselves by reporting everyone else absent.

**Sync the block before the precommit is signed, not only before it leaves.** Waiting for both logs at the point of
sending looks equivalent and is simpler. It is not: the signing log could then hold a lock on a block that a power loss
erased. If more than a third of stake were in that state, they would prevote nil on everything else for ever.

**The fence needs no certificates.** The starting design had peers answer a rejoin request with their highest
certificate. A plain height is enough if the validator uses only heights that it has reached itself: a false claim then
cannot raise the fence, and having a fence implies having caught up. It also works across epochs that the validator
does not know yet.

## Shortcuts that were wrong

Two departures from the paper, both meant to save a timeout, lost liveness. A review found them, and the model in
`spec/` confirms both fixes.

| Shortcut | Failure | Fix |
|---|---|---|
| Start the next round at once on a quorum of nil precommits | A faulty validator shows its prevote to one honest validator, which locks; the next proposer starts without that quorum; repeat for ever | From round 3 the shortcut needs a quorum of nil prevotes too, and a lock's quorum goes to everyone |
| Keep only own votes across a restart | A validator that skipped round r and restarted can neither vote in r nor show why it left, so the others wait for ever | The vote timers also count validators seen in a later round |

## A failed height took its descendants with it

In a run on a cold machine, heights 68, 69 and 70 all needed round 1, for a commit gap of 1,207 ms and a p99 of
1,859 ms. Only the first proposal was late. Its round 1 chose a new block, so the two built on it had spent their
round 0. Any valid block may be proposed, so round 1 now proposes the late block again if the next height extends it.
I have not seen that cascade in a steady run since, but I did not provoke it to measure the gain by itself.
