# Slow syncs on every validator failed round after round

Case: `slow-syncs-stall-chain`.

**Found by** an independent test of disk faults, by a model, on real processes.

**How it showed.** With every sync delayed by 4 s, one block committed in 120 to 150 s, in rounds 3 to 5.

**Cause.** A proposal or vote leaves only after its sync, and may first wait for the running one. The lateness was capped at 2 s and the propose
timeout at 6 s, so validators skipped the proposer or prevoted nil before it could be heard. A proposal that did arrive was too old for the 2 s
tolerance of its time.

**Fix.** A validator takes the shorter of each log's last two syncs. Twice its excess over 100 ms, at most 16 s, is added to round timeouts, to the wait
before a skip, and to the age that a proposal's time may have. No peer can influence it, and with usual disks it is 0.

**Wrong guess.** The first test still failed round 0, because it delayed executions as well as syncs.

**Cost.** A validator with a slow disk waits that much longer for a dead proposer.

**Test.** `TestHeightsDecideInTheFirstRoundsIfEverySyncIsSlow`, with syncs of 1, 4 and 7 s.

## Still open: slower syncs, and slow remote signers

Each row is one run with the delay on all four validators.

| Delay | Result | Test |
|---|---|---|
| Syncs of 9, 12, 16 and 20 s, simulated | 18, 8, 6 and 5 blocks in 15 minutes, in rounds up to 7 | |
| Syncs of 25 to 60 s, simulated | No block in 15 minutes | `TestKnownIssueChainStallsWhileEverySyncTakesThirtySeconds` |
| Signers of 1 s, real processes | A block per 2.4 s | |
| Signers of 1.8 s | No block in 50 s on real processes. Simulated, 11 in 5 minutes, most in rounds 5 and 6. | `TestKnownIssueRoundsFailIfEveryRemoteSignerIsSlow` |
| Signers of 2.2 s, real processes | No block in 50 s. A call times out after 2 s. | `TestKnownIssueTokenSlowerThanTwoSecondsNeverSigns` |

The real processes committed within 10 s of the delay's end. Adding the signer's delay to the estimate of the syncs may fix the fourth row. It was not tried.
