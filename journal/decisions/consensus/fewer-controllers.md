# Deleting the controllers of the latency layer

## Problem

At 2ddda01 the packages `relay`, `batches`, `mempool`, `pipeline`, `peers`, `proposers` and `catchup` had 225 named tuning
constants and 8,788 lines. Seven thresholds meant "short of CPU". [An earlier attempt](heuristics.md) removed nothing, because
each removal flipped a test that had one seed. With [tests over several seeds](latency-distributions.md) the deletions
could be judged. This entry covers timing, credit and the failure detector.

## Steps

| | Deleted | What remains |
|---|---|---|
| 1 | The machine's busy share from `/proc/stat`, the scheduling term, the precommit cycle, its queue and the amortized size | The decision time over six heights, or three under protocol 1, from 10 to 150 ms |
| 2 | The separate limit for [signers with old operations](late-signers.md) | Their ordinary credit |
| 3 | Three formulas for the clients' batch gap | 14 ms times the square root of the pending MiB |
| 4 | The propose slack, the overdue slack, and the load margin and high-load slack of skips | One lateness: twice the sum of a quantile of proposals and the peak scheduling delay |
| 5 | The hold-down that doubled from 0.3 to 5 s | 1 s |
| 6 | Each link's own peak delay | The peak inside the site |
| 7 | Five probe intervals, two sample counts and a stride | 40 ms and 1.5 s; four samples |

## Results

`wickerline-sim latency`, 12 seeds per cell, 36 validators for 12 to 38 s; `burst` has 12 validators and real sizes. Each row includes
the steps above it. Cells are the p99 in ms of the median and of the worst seed.

| After step | `steady` | `freeze` | `site-outage` | `crawl-site` | `lossy` | `random-faults` | `burst` | `mixed`, 2 firms | CPU × 12 | Protocol 1 |
|---|---|---|---|---|---|---|---|---|---|---|
| Unchanged | 488 / 511 | 586 / 764 | 578 / 1005 | 606 / 983 | 563 / 611 | 668 / 1304 | 540 / 661 | 788 / 1184 | 732 / 772 | 542 / 566 |
| 1. Block interval | 482 / 499 | 556 / 879 | 585 / 939 | 624 / 1326 | 561 / 615 | 638 / 994 | 537 / 620 | 750 / 1300 | 670 / 714 | 541 / 579 |
| 2. Late signers | 482 / 499 | 556 / 879 | 585 / 939 | 624 / 1326 | 561 / 615 | 638 / 994 | 537 / 620 | 750 / 1300 | 670 / 714 | 541 / 579 |
| 3. Batch gap | 489 / 513 | 568 / 1108 | 604 / 684 | 574 / 728 | 564 / 603 | 685 / 1047 | 568 / 795 | 692 / 1374 | 671 / 687 | 538 / 552 |
| 4. Lateness | 483 / 529 | 558 / 636 | 644 / 901 | 637 / 952 | 574 / 591 | 602 / 1249 | 537 / 921 | 658 / 1082 | 664 / 706 | 541 / 571 |
| 5. Hold-down | 483 / 529 | 558 / 636 | 618 / 1119 | 625 / 852 | 574 / 591 | 621 / 880 | 537 / 921 | 658 / 1082 | 664 / 706 | 541 / 571 |
| 6. Link peak | 486 / 524 | 589 / 1002 | 582 / 1573 | 614 / 769 | 590 / 620 | 650 / 1035 | 537 / 1010 | 795 / 1297 | 660 / 684 | 536 / 610 |
| 7. Probe intervals | 482 / 515 | 562 / 761 | 596 / 1155 | 624 / 1110 | 557 / 592 | 608 / 781 | 526 / 692 | 696 / 974 | 668 / 726 | 542 / 595 |

No step moved a median by more than the step after it moved it back, so I take all of them for noise. The worst seed is one failed
round or none. Two effects are real:

- With 12 times the CPU cost, step 1 took p50 from 556 to 510 ms and the frames per height from 1,347 to 1,008. I had expected the
  CPU terms to help there. They lengthened the interval, and each height then carried more bundles.
- Under protocol 1, p50 rose from 406 to 414 ms. Its precommits run in series, and a third of the decision time is slightly less than
  their cycle, so a queue of about 25 ms forms. That protocol only lasts until an upgraded chain votes, so I left it.

Step 2 changed no run at all. It acted only on a machine that is short of CPU, which the simulator does not model; a launcher that
shares a machine now sets the pace instead.

The square root in step 3 is the usual optimum of a batch size: the wait grows with the gap, and the cost of signatures with its
inverse. It gives 9 ms at 4,000 transfers/s and 35 ms at 50,000, where the old formulas gave 11 and 26 ms.
