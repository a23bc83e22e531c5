# A diagnosis that names only the firm at fault

## Problem

An operator who reads a firm's name in a stall calls that firm. Trials with real processes gave wrong names and figures, and reading
the other checks for the same mistake gave more.

| Report | Cause | Now |
|---|---|---|
| "The proposal of X has not arrived", for a healthy X | X was the substitute, and needs a quorum's skip requests to propose. | A proposer is named only if it is at fault. |
| Healthy firms under "Missing" and "not voting" | They waited for the proposal, or had restarted and waited for a quorum's answers. | The same rule |
| After a restart, the stall counted from that restart | Downloading the last old block counted as progress. | Only a block proposed after the start does. Until then the block's own age counts, corrected by the peers' median clock. |
| Spare stake -3 beside "needs stake 1 more" | One counted voting stake, the other reachable stake. | One figure. Without a reachable quorum it is the stake that must return. |
| A paused firm's clock is "2.5 s ahead" (found by reading) | The estimate assumes equal delays each way. | Answers that took 800 ms or more give no estimate. |
| Two clocks against two: the upper median won (found by reading) | | Without a majority nobody is named. |
| "Two processes" long after a failover | It came from a counter. | The finding needs a refusal within 10 s, and names the firm. A live duplicate dials every 2 s. |

**At fault** means unreachable, or not voting while a quorum is reachable and this validator is not behind. A test draws 200 stalls and
checks that no working firm appears in any text.

## A third of the signing logs is lost

Found by a model's trial with real processes. A healthy validator that restarts then cannot rejoin, and `diagnose` listed it as not voting, beside
the firms that had lost their logs. Their probes are the same.

Only a validator with a log answers a rejoin request. After 4 s of stall, each validator therefore sends one to every peer without a fence, under a nonce
that sets no fence. A peer that answers is `waiting`, and is named only if the stake that can answer is a quorum. A reason in the probe would have needed a new
message; every release answers this request. The cost is one request and answer per such peer every 0.9 s, in a stall only.

`TestDiagnosisNamesOnlyTheFirmsThatHaveLostTheirSigningLogs` runs real processes, and failed before the fix.
`TestPeerWithAnIntactLogIsNamedOnlyIfAQuorumCanAnswerIt` covers the rule.

## The page

Stale figures were drawn at 40% opacity, a contrast of 1.8:1. They are now grey with dashed borders, and the browser tests measure the
contrast of every text. The squares are buttons, and since the page rebuilds them each second, it moves the focus to the new one.

## An observer that missed a key rotation

It knew only the old keys of its site, refused the validators, and reported that governance had not admitted it.

| Option | Against it |
|---|---|
| A better finding, and a snapshot import by hand | Every rotation in a small site would need the operators of its observers. |
| Ask validators of other sites | They admit only their own observers, and they rotate too. |
| While stale, accept any key at the known addresses (chosen) | Whoever holds such an address can delay the observer, as a faulty validator of the site can. |

The observer verifies every block, and ends those sessions before it reports that it is current. The first version would have leaked the
chain: the repair service answered any peer's requests for blocks. An observer now answers none and accepts no inbound connection. A missed
change of every address still needs `peer.addresses` or a snapshot, and the finding says so.

An observer that had missed the replacement of every validator of its site knew no address of the new ones, and stayed stale until it imported a
snapshot. While it has no session, it now dials one validator of another site every 4 s. That validator checks the observer's key, proves the later
epochs as it would to a standby, and starts no session. `TestObserverThatMissedTheReplacementOfItsSiteBecomesCurrent` shows it.
