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

## Slower syncs, and slow remote signers

That fix left these. Each row is one run with the delay on all four validators.

| Delay | Result |
|---|---|
| Syncs of 9, 12, 16 and 20 s, simulated | 18, 8, 6 and 5 blocks in 15 minutes, in rounds up to 7 |
| Syncs of 25 to 60 s, simulated | No block in 15 minutes |
| Signers of 1 s, real processes | A block per 2.4 s |
| Signers of 1.8 s | No block in 50 s on real processes. Simulated, 11 in 5 minutes, most in rounds 5 and 6. |
| Signers of 2.2 s, real processes | No block in 50 s. A call times out after 2 s. |

The real processes committed within 10 s of the delay's end.

The cap existed because the estimate never expired: after a heal, a validator would wait twice the old sync for a silent proposer, and no sync of its own would correct that.

| Option | Result |
|---|---|
| No cap; samples expire after 30 s | Rejected by reasoning. A validator that waits for a peer's sync of 30 s runs none itself, so its estimate expires just before the proposal arrives, in every round. |
| Keep the estimate fresh with probe syncs | Not built. Each log needs a record without meaning, and a real vote would wait behind the probe. |
| **No cap; samples expire after 30 s, doubled with each round** | Chosen. Simulated syncs of 12 and 30 s decide in round 0 or 1, and those of 60 s by round 2. |
| **A call of the remote signer is a sample too** | Signers of 1.8 s decide in round 0 or 1, instead of 5 and 6. |
| A slow token: the validator doubles its timeout after each failure | Rejected by reasoning. It would then also find a dead signer later, and a request holds 1 to 64 ballots. |
| The signer reports progress while it waits | Rejected by reasoning. A hung token would never end the call. |
| **The signer announces the delay of each request, from its last two signatures** | Chosen, as signer protocol 4. A token of 2.1 s signs from its third call. |

**Tests.** `TestBlocksCommitHoweverSlowEverySyncIs`, `TestHeightsDecideInTheFirstRoundsIfEveryRemoteSignerIsSlow`, `TestTokenSlowerThanTheCallTimeoutSignsBallots`.
