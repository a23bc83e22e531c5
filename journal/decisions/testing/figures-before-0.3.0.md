# Separate machines, before release 0.3.0

## Problem

The data path, the rounds and the chain of proposals had each changed on 24 machines or in the simulator. This is the first measurement of
them together, on one set of 120 two-core machines, in turn with 2ddda01. `steady` and `freeze` ran 8629df8, and the others 10a9108, which differs in a
start-up fix, a token and a cleanup that leaves the simulator's traces unchanged. Simulations ran on 25 other machines until the second pair at 70,000/s.
Each run started while the previous one's validators were idle on other ports. Figures are p50 / p99 in ms.

## Results

| Run | Seed 1 | Seed 2 | Seed 3 | Target |
|---|---|---|---|---|
| `steady`, 30 s | 406 / 528 | 417 / 560 | 417 / 548 | 390 / 520: missed |
| 2ddda01 | 400 / 539 | 409 / 536 | 413 / 544 | |
| `freeze` of 12 s | 440 / 671 | 436 / 623 | 435 / 616 | |
| 2ddda01 | 432 / 645 | 438 / 662 | 435 / 688 | |
| 70,000/s, 60 s | 676 / 1,084 | 698 / 1,384 | 688 / 1,456 | 110,000/s: missed |
| 2ddda01 | 736 / 1,804 | 837 / 4,432 | 875 / 6,339 | |
| `burst` | 490 / 692 | | | p99 650: missed |
| `patch-day` of 30 s | 486 / 722 | | | First vote in 5 s: missed, 6.3 s |
| `freeze` at 50,000/s | 667 / 1,321 | | | p99 1,000: missed |
| `restarts-together` at 50,000/s | 706 / 2,704 | | | p99 1,000: missed. First vote in 20 s: 12.6 s |
| The baseline b038131, 25 s | 469 / 734 | | | |
| CometBFT v0.40.0, 30 s | 1,022 / 3,870 | | | |

The set's very first run, 70,000/s for 20 s, gave 664 / 1,793. No higher rate was tried on it; [a slower set](../consensus/full-blocks.md#120-machines) carried 84,000/s at most.

- **At 4,000/s nothing was gained.** The median is 4 to 8 ms higher in each pair, and a validator takes 0.45 cores in place of 0.36. The third vote path,
  the backup copies and the removal of the raw system calls are the likely costs; they were not separated.
- **`patch-day` may have regressed.** Another set gave 458 / 644 at f19a931, and 451 / 620 at 2ddda01. This run has no control. Its p99 stays near 730 for the whole
  outage, so the cause is no single failed round.
- **The restarts' tail follows the return**, not the kill: p99 is 1.5 to 1.7 s after the kill, and 3.3 to 3.5 s for three seconds while thirty validators
  catch up. No round failed. In `freeze`, too, the resume is as slow as the pause. Catch-up beside full blocks is the next thing to trace.
- CometBFT had the peers and settings of its best run, but some nodes had seven or eight of their nine peers. One failed round, with a gap of 3.3 s, sets its p99.
  Its best run on any set, 800 / 1,120, is the fairer comparison.

## The upgrade

120 machines went from 0.2.0 to 10a9108 under 4,000/s, one a second, activated protocol 3, admitted a firm, removed it and changed a stake. The longest
commit gap was 424 ms and the run gave 435 / 649, with no violation. Both binaries verified the 104 saved receipts. The load ended at 200 s, before the new firm's
first vote at 203 s and its removal.

A first attempt upgraded all validators (418 / 561), but its vote was rejected. The reason was not recorded. The script had named a height 150 ahead, and
signing, checking and submitting for 120 firms took 108 heights in the second attempt, so that height had probably passed.

## Power loss

24 machines, 8629df8, 4,000/s for 100 s. One machine lost power for 8 s, then all for 8 s, then all for 2 s. All 400,248 transfers got a receipt, and the audit of 77,073 votes
found no violation. The longest commit gap was 10.7 s.

## Thirty minutes with pruning

The same machines, with IDs and blocks kept for five minutes: 7.2 million transfers, 403 / 515, no failed round, no violation.

| Minute | 1 | 6 | 10 | 20 | 29 |
|---|---|---|---|---|---|
| Resident memory of the median validator, MB | 211 | 256 | 258 | 262 | 260 |
| Its data directory, MB | 110 | 521 | 549 | 546 | 543 |

The typical p99 was 510 to 518 in each five minutes.

## Not measured

`crawl-site` missed its start time, and there was no second attempt. Also not run: 300 validators, MTU 1,500, 60,000/s, 4,000/s for 180 s, and a stalling machine.
