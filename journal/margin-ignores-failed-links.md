# The margin ignored failed links between peers

Case: `safe-to-stop-ignores-relayed-peer`. **Found by** a model, as what [its fix](safe-to-stop-ignores-relayed-peer.md) left open.

**How it showed.** One of four firms reached only one other. There, `diagnose` and the status page said that any validator may stop.

**Cause.** A validator learned of its peers' links only in the answers to a stop reservation.

**Fix.** Each validator samples its unreachable peers every 2 s, and announces a change as a `StopAcknowledgement` with ID 0. The margin and `may_stop` require a quorum whose members
reach each other. A peer with a reservation gets no announcement, which would replace its acknowledgement and turn a yes into a no. Its answers use the same sample and version, so none stays outdated.

`spare_stake` remains the voting stake beyond the quorum: what a failed link costs depends on which validator stops.

**Cost.** One small message of peer protocol 3 to each peer for each change. The margin can be too small where relays would sustain the chain, and a faulty peer can
lower it by false reports. A link between two validators of earlier releases stays unknown.

**Tests.** `TestFailedLinkBetweenPeersIsKnownWithoutAReservation` in the simulator, and three cases of `TestTheVerdictStatesTheChainAndItsMargin`.
`TestKnownIssueSafeToStopIgnoresAFailedLinkBetweenEarlierReleases` shows what remains. It simulates those releases by removing the unreachable peers from their messages.
