# A sustained load of 20,000 transfers/s

## Problem

Every figure came from a minute on an empty ledger with full quota buckets. The goal is an hour at 20,000/s with flat p99, memory and disk, while IDs expire, blocks are pruned and indexes follow.

## Harness

`wickerline bench` keeps each row's result, which for 72 million rows would itself be the growth, and it has no followers. `BenchmarkSoak` keeps only sums:

    sudo go test ./test/e2e/largestate -run none -bench Soak -benchtime 1x -timeout 2h -soak-duration 60m5s

Four validators in four sites of the reference network serve 24 members with the traffic of `steady`. The retention is 3 minutes, so the state turns over 20 times an hour. Each member has the volume of
the sizing guide and only 3 s of burst. A 25th member offers 1,000/s against a volume for about 200/s. Two members run `index --follow`, the larger with about 2,400 entries a second.
In the middle of the run, the validator that serves the larger follower restarts with an empty disk. At the end every balance is compared with the sum of the receipts. It needs about 4.5 cores and 15 GB of disk.

## The hour

One run of 86acc54e, alone on a virtual machine with eight cores, **passed**: 72 million receipts, no failed transfer of a member within its volume, and every balance equal to the sum of the receipts.

| Minutes | p50, ms | p99 of each minute: lowest / median / highest, ms | Steal | Highest RSS, disk and ledger of a validator, MB | Highest RSS of a follower, MB; its lag in blocks |
|---|---|---|---|---|---|
| 1 to 10 | 270 | 615 / 642 / 1,331 | 18% | 578; 1,405; 294 | 107; 56 |
| 11 to 20 | 343 | 655 / 957 / 1,507 | 32% | 584; 1,414; 295 | 118; 59 |
| 21 to 30 | 301 | 599 / 758 / 1,179 | 25% | 582; 1,456; 296 | 116; 58 |
| 31 to 40 | 276 | 563 / 742 / **4,325** | 17% | 621; 1,460; 326 | 112; 62 |
| 41 to 50 | 268 | 566 / 628 / 686 | 14% | 577; 1,452; 299 | 106; 52 |
| 51 to 60 | 317 | 558 / 729 / 1,485 | 27% | 588; 1,427; 290 | 95; 51 |

- Latency, memory and the validators' disks show no trend. A minute's p99 follows the host's steal, with a correlation of 0.67 without the wipe. The two indexes only grow, to 5.6 and 2.0 GB.
- The wiped validator signed again after 33 s. That minute had a p99 of 4.3 s, and its slowest transfer took 5.2 s. The quorum then needs all three others, which also serve the download; that was not traced.
- The member above its volume got at least 212 receipts a second in every minute.

## Earlier runs

Neither lasted the hour, or had the wipe. Both ran on a 32-core machine whose other work kept the load average between 85 and 435. The first was stopped after 33 minutes, to repeat it with
a higher scheduling priority. In the second, another program filled the shared disk in minute 34, and the validators ended, as they must after a failed write. Neither reached the comparison of the balances, which a run of 65 s passed.
Each had 39.6 million receipts until then, and no transfer of a member within its volume failed.

| Minutes | First run (0fcb5111): p99 of each minute, lowest / median / highest, ms | Load average | Second run (cb1e1d2e), with priority | Load average | Highest RSS, disk and ledger of a validator in either, MB |
|---|---|---|---|---|---|
| 1 to 5 | 586 / 647 / 2,580 | 99 to 174 | 569 / 613 / 1,513 | 105 to 416 | 593; 1,323; 283 |
| 6 to 12 | 606 / 708 / 2,520 | 93 to 165 | 549 / 607 / 4,304 | 126 to 252 | 575; 1,416; 296 |
| 13 to 19 | 676 / 2,284 / 20,860 | 104 to 358 | 560 / 600 / 15,834 | 97 to 264 | 593; 1,449; 300 |
| 20 to 26 | 813 / 8,675 / 27,739 | 137 to 261 | 526 / 2,735 / 54,278 | 163 to 435 | 706; 1,427; 298 |
| 27 to 33 | 630 / 720 / 1,294 | 85 to 122 | 705 / 1,318 / 2,903 | 109 to 248 | 590; 1,441; 294 |

- Memory and disk are flat once the retention and the history budgets are full. The followers stayed below 190 MB, and mostly within 60 blocks. An index only grows, here by 95 MB a minute.
- The best minutes are as fast late as early, so no trend with age is visible. The worst ones coincide with the machine's overload, in the second run with a snapshot benchmark of 20 validators on the same disk. That is a correlation: nothing was traced.
- Backlogs of 28 and 55 s drained although the bursts were spent, since the guide's 650 bytes per transfer exceed what a batched one costs.
- The ledger executed 206 transfers a second of the member above its volume. But from the third minute on, only 0 to 12 a second got a receipt within the SDK's default timeout; the rest ended as pending.
  Its queue is served in order, and is longer than the timeout. Such a caller must slow down, or lower `MaxPending`.
