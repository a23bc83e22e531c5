# `safe-to-stop` said yes for the only validator that reached a needed peer

Case: `safe-to-stop-ignores-relayed-peer`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** One of four firms reached only one other. That one got a yes and stopped, and the chain stalled.

**Cause.** The verdict counted each peer that votes and answers locally, whether or not those peers reach each other.

**Fix.** The acknowledgement of a reservation lists the validators that its sender does not reach. The verdict removes validators, first the one with the
most unreachable stake per own stake, until the others all reach each other. A peer that falsely reports everyone thus removes only itself.
A connected graph would not be enough: in the case, the other two firms did not count the fourth as voting, although a path existed.
The message belongs to peer protocol 3, which no release has.

**Cost.** The answer can be no where relays would have sustained the chain. A link between two validators of earlier releases is [known only in part](margin-ignores-failed-links.md#earlier-releases).

The margin in `diagnose` and on the status page had [the same cause](margin-ignores-failed-links.md).

**Tests.** `TestStopNeedsAQuorumWhoseMembersReachEachOther`, and `TestAcknowledgementReportsUnreachablePeers` in the simulator.
