# A block time in the future stopped payments and passed for fresh

Cases: `block-time-ahead-stops-payments`, `future-block-passes-freshness`, `future-block-time-blocks-chosen-ids` and `future-block-time-expires-holds`.

**Found by** an independent test of clocks, by a model, on real processes.

**How it showed.** After a quorum's clocks had been an hour ahead for three blocks, every batch was refused as `EXPIRED` for that hour, while
`diagnose` found no problem. In a stall, reads passed the 10 s age limit for as long.

**Cause.** Block time never moves back, but clients took deadlines from their own clocks alone. Each check of a block's age had only an upper
bound, and the report clamped a negative age to 0.

**Fix.**

- Both SDKs answer `EXPIRED` by verifying the latest commit. If its time is over 5 s ahead, deadlines count from it. The check of forgotten IDs and
  the importer's last check of a payment's deadline add the same lag, since the batch can now execute that late.
- A block that is ahead by over half of the age limit is recent only if its validator has shown a lower one within that limit. An observer counts a
  block's age from its arrival too.
- `diagnose` reports `block_time_ahead`.
- The first fix judged the verified epochs by the block's time alone, so under a lead of over a minute no read made them current, and no chosen ID
  was sent. An independent test of that fix, by a model, found this. A freshness check within the last minute now counts too.

**Rejected.**

- Refusing every read while the block time is ahead would have replaced an outage of payments with one of reads.
- A validator could ignore a step of its wall clock against its monotonic one. But the same step follows a suspended virtual machine or the first
  synchronization after a boot, where it is right, and a process that starts under a wrong clock, as here, sees no step.

**Open.** The SDKs' constructors take creation times and expiries from the local clock. While the lead exceeds a hold's or group's lifetime, that is
rejected as expired. If it exceeds the ID retention, a new operation is refused as too old
(`TestKnownIssueBlockTimeAheadByMoreThanTheIDRetentionRefusesNewTransfers`). Both answers are true. `Submit` cannot safely move the time: the caller has
stored it for retries, and the same call may be the retry of a payment that settled just before the lead made the ledger forget its ID. The caller adds
`Verifier.GetClockLag` when it creates the operation. The commands that send one operation do so
(`TestCommandsPayWhileTheBlockTimeIsAheadByMoreThanTheIDRetention`).

**Cost.** While the block time is ahead it almost stands still, so a batch that a faulty validator withholds stays valid until the clocks have
caught up, and a faulty validator that is the only one reachable can replay such blocks in order as if they were new. A first read waits for a block.

**Tests.** `TestTransferSettlesWhileTheBlockTimeIsAhead`, `TestChosenIDSettlesWhileTheBlockTimeIsAhead`,
`TestBlockDatedInTheFutureIsCurrentOnlyIfItIsSeenToArrive`,
`TestBlockDatedInTheFutureAgesFromItsArrival`, the case "block time" of the monitor's findings, and `clock.test.ts`.
