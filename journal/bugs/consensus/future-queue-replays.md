# Replays from the future queue were charged to no peer's share

A model found this by reading. Another measured it.

**How it showed.** In the simulator, one of seven validators filled its 1 MiB of another's queue. The times are the thread's real processor time, the median of three runs.
"Replay" is the excess over the 19 ms that the same heights took without those messages. Signatures are simulated there, so checks are counted instead.

| Messages | Count | Arrival, ms | Replay, ms | Further signature checks |
|---|---|---|---|---|
| One valid vote, repeated | 8,666 | 20 | 21 | 1 |
| Votes without signers | 18,725 | 30 | 29 | 0 |
| Valid votes of rising rounds | 8,666 | 16 | 9 | 105 |
| Forged votes | 8,666 | 24 | 3 | 1 |
| Proposals out of turn | 2,331 | 20 | 9 | 0 |
| The same, in two rounds | 2,331 | 14 | 16 | 0 |

**Cause.** The inbox measures only a frame's own turn, and replays follow a decision. The budgets for signature checks did apply. The rest costs up to as much
as the arrival, so a peer could cause about twice its quarter of the consensus thread.

**Fix.** The replica measures each replay, and the inbox counts it toward the sender's share. That costs three reads of the clock and a lock for each message.

**What remains.** The replays of a height run in one step. By calculation, 39 members with full queues add 1.2 s to a height, and need as long again to refill them.
Neither a coalition nor such a flood on real processes was run.

**Tests.** `TestReplayOfAFutureMessageIsChargedToItsSender`, `TestDeferredWorkCountsTowardThePeersShare`.
