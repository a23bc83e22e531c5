# One participant's own changes stopped all commits for up to a minute

Case: `own-changes-stall-chain`, found by an independent test of the limits, by a model.

**How it showed.** Among 4,096 participants, one sent 77 changes of 256 actions within its quota. Another firm's transfer waited 35
to 56 s. Now it waits under 1 s.

**Cause.** Each action copied or rebuilt a map of all members, and each block with a change rewrote all their records. A change
counted as one operation.

**Fix.** A change copies each list and map once, and cleans up only the names in its actions. A block writes only the records that
differ. A change still takes time in proportion to the state, so a block holds changes for at most 4 GiB of governance cost divided
by its size: 62 small ones among 4,096 members, and 15 of one signer. That is policy under protocol 5, and validity under 6.

| A block among 4,096 participants, ms in three runs on 4 cores | Release 0.4.0 | Now |
|---|---|---|
| One change of one action | 23, 27, 30 | 7, 8, 8 |
| Eight of one action | 43, 48, 56 | 15, 16, 17 |
| Eight of 256 actions | 1,369, 1,382, 1,515 | 62, 64, 72 |

| Option | Verdict |
|---|---|
| Only copy once | A burst is 240 changes for each member, and 4,096 members refill 500 a second |
| Count a change as many operations | Changes would displace transfers, for a far cheaper quota |
| A short path for own changes | A second copy of the rules |

**Cost.** A batch whose changes exceed a block's limit is refused, with the advice to send them singly, as the SDKs do.

**Tests.** `TestLargestFormOfEachOperationStaysWithinItsCharge` (allocations), `TestBlockHoldsFewChangesOfALargeState`.
`TestRandomChangesOfProtocolV5ReachTheStateOfItsRelease` compares 1,500 random changes with a hash that release 0.4.0 computed.
