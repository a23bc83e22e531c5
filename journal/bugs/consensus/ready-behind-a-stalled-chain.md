# A restarted validator became ready one block behind a stalled chain (open)

Found by the simulator: `wickerline-sim --seed 9516346 --trace` at 82a7534a, the only failure of the seeds 9,500,000 to 9,519,999.

Of 17 units of stake, 5 were faulty. Block 122 was certified by those, by a firm with 6 and by one with 1. The firm with 6 then failed over to an empty standby,
which installed a snapshot of height 121. A restarted firm with 5 had its own log and a faulty peer's false answer, together over a third, and counted the standby as a
caught-up peer with a lost log. It reported itself ready at 121.

**Cause.** `CanServeReads` takes a peer without an answer for one that has lost its log. The standby's remote signer still had its precommit, and its answer was only late. The
function's comment excludes this case: over a third is faulty or lacks its data, and a responder is faulty. The function is unchanged since release 0.4.0, where this was not run.

**Not fixed.** A peer that reports a fence could be left out of that count. That needs a scripted test first, and a check that stalls with lost logs still serve reads. The run ended at
the readiness check, so it does not show whether a client would get an old answer past the read barrier.
