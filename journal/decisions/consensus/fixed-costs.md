# The fixed costs at 4,000 transfers a second

## Problem

With 24 validators each took 0.54 cores, and the target was half of that with no more latency. Twelve validators at 1,000 transfers a second still took 0.26 cores,
so most of the cost does not depend on the transfers.

## Where the time goes

A profile of 12 validators at 2,000/s, on a shared host with a third of its CPU stolen. It is flat:

| Work | Share | Paid per |
|---|---|---|
| Signature checks: relayed batches 11%, votes 6% | 17% | Call. A call has 3 to 4 signatures, and its 124 doublings and square root cost more than they do. |
| Turns of the heights | 12% | Input |
| Reading frames; writing them; the Go scheduler | 9% each | Frame |
| Allocation | 7% | Frame |
| Syncs | 4% | Height |

The simulator counted, per validator of 24 and second: 1,110 frames sent, 1,000 calls of `Advance` and 790 calls of the verifier. So the levers are fewer frames, and less work for each.

## Changes

Frames are simulated counts. A **split run** gives a change to one validator of each site in one real network of 12, and compares CPU times, so that noise is the same for both halves. One without a change measured +2.6%.

| Change | Own gain |
|---|---|
| Only an input that concerns a height gives the heights a turn, and any other within 10 ms | 250 turns a second instead of 1,000; CPU -5.3% in a split run |
| Second copies of batches leave every 20 ms, and a carrier's copy for its backup waits up to 20 ms for other frames | 1,110 to 895 frames |
| A quorum that another path has delivered waits up to 20 ms for other frames; three quarters of a site's votes wait 2 ms for the rest | 895 to 830 frames |

Six simulated seeds with every transfer executed had a p99 of 467 to 500 ms before these, and 468 to 493 after. The median p50 was 361 in both.

**The target is missed.** These are 24 validators on a dedicated 32-core guest, in runs of 10 to 12 s. Each pair of rows alternated, and has other changes between its commits.

| Build | Cores per validator | p99, ms |
|---|---|---|
| 98691f54, on a noisy host | 0.55, 0.50, 0.54 | 479, 492, 535 |
| 39970b16 | 0.48, 0.52, 0.48 | 695, 514, 520 |
| cb3fcfbb, on a quiet host | 0.58, 0.50, 0.51 | 506, 492, 615 |
| 9016aa14 | 0.48, 0.47, 0.48 | 494, 490, 547 |

I expected a quarter fewer frames to save a sixth of the CPU, and the whole gain is 7 to 11%. A third set of alternating runs, all of 9016aa14, shows where more is:

| Variant | Cores per validator | p99, ms |
|---|---|---|
| Two threads | 0.54, 0.45, 0.43 | 490, 487, 485 |
| Socket calls that bypass the Go scheduler | 0.43, 0.41, 0.40 | 488, 475, 487 |
| One thread | 0.41, 0.38, 0.37 | 503, 489, 488 |
| Both | 0.36, 0.34, 0.34 | 489, 490, 481 |

So waking threads costs a quarter of the CPU on a machine with idle cores, about twice what the split runs on a busy one showed. The next step is to run on one thread while the load is low, or to run
the replica on the reader's goroutine. Neither is built. The first needs a test of a burst's onset and of long background jobs, which would then delay votes.

A first version striped a doubled bundle at the same size as a single one. Its backup would then differ from the one that the carrier notifies, and take over in vain, so the limit doubles too.

## Not kept, or not built

| Option | Result |
|---|---|
| Tracking what each height waits for, in place of the 10 ms bound | Not built. A missed dependency would be a stall, and the remaining gain is about 2%. |
| Socket calls that bypass the Go scheduler | CPU -4.4% in a split run, and -9% above. That is below the [10% for unsafe code](own-signature-code.md). |
| One thread | -9.4% and -9.2% in two split runs, and -16% above. It cannot carry a high rate. |
| Checking relayed votes together, once they can form a quorum | Not built; about 200 of 330 calls, or 4% by arithmetic. A relay passes on what it has received when the next relay changes, so a forger could get it blamed. |
| Bundles of 15 ms | Not built; about 8% by arithmetic, for 2.5 ms on every transfer. Winning that back with more heights costs half of the gain. |
| Syncing a block with the next certificate | Not built; 1.5% by arithmetic, and a precommit would sometimes wait for it. |
| Distributing batches after 25 ms, to shorten the 20 ms before execution on 120 machines | Not built. By arithmetic it gains 3 ms, for 150 more frames a second. Nothing here lowers the 63 ms of consensus above its floor. |
