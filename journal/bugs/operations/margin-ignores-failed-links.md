# The margin ignored failed links between peers

Case: `safe-to-stop-ignores-relayed-peer`. **Found by** a model, as what [its fix](safe-to-stop-ignores-relayed-peer.md) left open.

**How it showed.** One of four firms reached only one other. There, `diagnose` and the status page said that any validator may stop.

**Cause.** A validator learned of its peers' links only in the answers to a stop reservation.

**Fix.** Each validator samples its unreachable peers every 2 s, and announces a change as a `StopAcknowledgement` with ID 0. The margin and `may_stop` require a quorum whose members
reach each other. A peer with a reservation gets no announcement, which would replace its acknowledgement and turn a yes into a no. Its answers use the same sample and version, so none stays outdated.

`spare_stake` remains the voting stake beyond the quorum: what a failed link costs depends on which validator stops.

**Cost.** One small message of peer protocol 3 to each peer for each change. The margin can be too small where relays would sustain the chain, and a faulty peer can
lower it by false reports.

**Tests.** `TestFailedLinkBetweenPeersIsKnownWithoutAReservation` in the simulator, and three cases of `TestTheVerdictStatesTheChainAndItsMargin`.

## Earlier releases

They report no unreachable peers. In a rolling upgrade the validator that is asked runs one too, so it has no peer's report at all.

**Fix, in part.** Every release's report has the round trips between sites, and that of a link without answers grows with time. For a pair without a report,
the verdict takes 5 s or more as a failed link. The command computes that, so it works with a running validator of an earlier release.

On real processes, four firms in four sites had the links of the case cut. `safe-to-stop` exited with 0 before the fix and with 2 after it: all on 0.2.0, all on 84036ec,
and with only the asked firm upgraded from 0.2.0. With the links restored, each firm got a yes and was upgraded. For 0.1.0, only that upgrade was run.

**Cost.** One peer's measurement, true or false, stands for its site until the next one's arrives, so during an upgrade the answer can be no without need.

**Open.** A failed link stays unknown within a site, and between two sites that otherwise reach each other. These options were rejected by reading:

- A no whenever the quorum needs an unknown link refuses the first firm of every upgrade. Limited to upgraded validators, it refuses their patches until
  two thirds have upgraded, and leaves the upgrade's own stops unchecked.
- `Suspicion` names a silent validator of the sender's site, but once, and no message ends it. `Header.Absent` serves only protocol 1.

**Tests.** `TestStopCountsAFailedLinkBetweenSitesOfEarlierReleases`, and `TestSafeToStopCountsAFailedLinkBetweenSitesOfEarlierReleases` in the simulator.
`TestKnownIssueSafeToStopIgnoresAFailedLinkBetweenEarlierReleases` shows what remains. The last two simulate those releases by removing the unreachable peers from their messages.
