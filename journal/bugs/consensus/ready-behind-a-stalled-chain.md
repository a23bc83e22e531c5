# A restarted validator became ready one block behind a stalled chain

Found by the simulator: `wickerline-sim --seed 9516346 --trace` at 82a7534a, the only failure of the seeds 9,500,000 to 9,519,999.

Of 17 units of stake, 5 were faulty. Block 122 was certified by those, by a firm with 6 and by one with 1. The firm with 6 then failed over to an empty standby,
which installed a snapshot of height 121. A restarted firm with 5 had its own log and a faulty peer's false answer, together over a third, and counted the standby as a
caught-up peer with a lost log. It reported itself ready at 121.

**Cause.** `CanServeReads` took a peer without an answer for one that has lost its log. The standby's remote signer still had its precommit, and its answer was only late.
The first reading of this run, that it needs over a third to be faulty or without data, was wrong. The script has four equal firms, one false answer, one late
answer and no lost data. The function is unchanged since release 0.4.0. The read barrier does not use it, so a proven read was not affected.

**Fix.** Silence confirms nothing. A validator with a lost log now says so in reply to a rejoin request (peer protocol 5), and only that report counts.

| Option | Why it lost |
|---|---|
| Leave out a peer that reports a fence | An intact peer that has just restarted reports none. The second case of the test has one. |
| A further reserved fence in the probes | Release 0.4.0 would show such a peer as having a fence. |
| Keep the old rule for peers of release 0.4.0 | It would keep the fault during an upgrade. |

**Cost.** A validator that restarts in a stall is no longer ready if the quorum includes a peer whose signer is down, or one of release 0.4.0 with a lost log. Without a fence neither
can sign for the read barrier. The validator still serves receipts and blocks.

**Tests.** `TestLateAnswerDoesNotConfirmTheHeightOfAStalledChain`. `TestIntactValidatorsServeReadsInAStallWithLostLogs` is unchanged.
