# Two calls of `safe-to-stop` both said yes across a slow link

Case: `safe-to-stop-twice-on-slow-link`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** With 2 s each way between two of four firms, both got a yes, both stopped, and the chain stalled.

**Cause.** The command assumed that a reservation arrives within 1 s. It takes only the direct link, while relays carry the peer's votes.

**Fix.** A peer acknowledges each reservation, and says whether it has one itself. A yes counts only peers that have answered the current one.
Each validator reserves before it asks, so the later of two learns of the earlier, whatever the link delays or loses. A longer fixed wait would only
have moved the limit. The messages belong to peer protocol 3, which no release has.

**Cost.** The command waits up to 15 s for an answer that it needs, and then says no. Peers of earlier releases still count without an answer.

**Tests.** `TestStopNeedsTheAcknowledgementsOfThePeersThatItCounts`, and in the simulator
`TestConcurrentStopReservationsAreNeverBothAcknowledgedAsAlone` and `TestAcknowledgementReportsAReservationThatWasLost`.
