# `safe-to-stop` said yes although the remaining quorum needed a slow link

Case: `safe-to-stop-ignores-slow-link`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** One of four firms had a delay of 2 s to two others. The firm that relayed for it got a yes and stopped, and 2 blocks committed in 60 s.

**Cause.** A validator reported a peer as [unreachable](safe-to-stop-ignores-relayed-peer.md) only if no frame arrived from it, however old.
Also, `--wait` kept its confirmation height after an unsafe verdict, so it answered at the first favourable sample beyond that height.

**Fix.** A peer is also unreachable if the round trip to its site takes a second or more, or if it is suspected and its own round trip does.
The first safe verdict after an unsafe one restarts the confirmation.

`hasFailedProbe` alone was rejected by reading. Between sites the probe timeout adapts to the slow link, which clears it. Within a site it stays set for a
delay of 200 ms, and the detector ignores the answers to probes that it has replaced. Hence the separate `probeTimer`, which consensus does not read.

A wrong guess: the test first expected a yes with 200 ms within a site. That stop is refused for another reason: one of the four does not count as voting.

**Cost.** The answer can be no where the chain would have continued slowly. After an unsafe verdict, `--wait` takes the whole confirmation again.
A peer that crashes less often than a confirmation lasts [still counts as voting](safe-to-stop-counts-crashing-peer.md).

**Tests.** `TestSafeToStopCountsASlowLinkUntilItRecovers` in the simulator, and `TestUnsafeVerdictRestartsTheConfirmationOfAStop`.
