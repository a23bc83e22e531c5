# Cost per validator from 30 to 300 validators

One validator and its client on each two-core virtual machine, the reference round trips, 4,000 transfers/s, default
settings, one run each of 20 s (40 s for 300). Traffic goes through tunnels that use the machines' cores, with a 60,000-byte
MTU. No run had a violation or a height with a second round.

| Validators | 30 | 120 | 300 | 1,000, estimated |
|---|---|---|---|---|
| p50 / p99, ms | 430 / 565 | 442 / 599 | 467 / 615 | about 650 / 950 |
| Heights/s | 9.1 | 8.7 | 8.0 | 2.5 |
| Cores per validator, mean / max | 0.37 / 0.52 | 0.29 / 0.40 | 0.31 / 0.44 | 0.3 |
| Messages per height | 2,642 | 5,753 | 10,353 | 35,000 to 60,000 |
| ... with votes or proposals | 510 | 1,481 | 3,352 | 10,600 |
| Messages/s sent per validator | 800 | 420 | 280 | 90 to 150 |
| MB/s sent per validator, mean / max | 1.71 / 2.39 | 1.70 / 2.49 | 1.93 / 3.89 | 1.9 |
| Peak RSS, MB | 179 | 191 | 225 | 350 |

The mean cost is nearly flat, and highest at 30: relaying between sites and serving clients is a fixed amount of work that
fewer validators share. Only certificates grow. Each validator receives four per height and verifies two, of 2n/3 + 1 signatures.

## 1,000 validators, on paper

- Vote and proposal messages fit 250 + 10.4 n per height.
- A certificate has 667 signatures: 43 KB, and about 12 ms to verify. That exceeds an initial congestion window at an MTU
  of 1,500, and a relay writes it to 166 neighbours, which takes 15 to 25 ms. Each vote step grows by about 30 ms.
- The pace has a lower bound of 0.4 ms per validator, to protect validators that share a machine. It equals the measured
  pace at 300 and would be 400 ms at 1,000, which adds about 140 ms to the mean wait. `consensus.block_pace` overrides it; at
  160 ms the estimate is a p50 near 550 ms, with 0.4 cores and 2.5 MB/s.
- Each validator holds about 2,000 connections. Memory grew by 0.19 MB per peer between 120 and 300.

Beyond that size, certificates would need aggregate signatures and sites a second level of relays. Neither was built, and
nothing above 300 was run.

## Unequal sites and stakes

120 validators in sites of 45, 30, 20, 12, 8 and 5, with stakes of 1, 2, 3, 5, 8, 13 and 40 in turn: p50 332 ms, because the
three largest sites form a quorum, but p99 787 ms. Three heights in 20 s needed a second round.

Their proposers were in asia-south, and the nil prevotes came from na-east. A relay told its site who had voted only when it
delivered a quorum. No quorum needed asia-south, so its votes arrived after the decision (230 ms against 190 ms), its
validators counted as absent, and na-east prevoted nil 30 ms before their proposals arrived. A relay now also reports the
voters that arrive before the next height is decided. With 54 validators in sites of 20, 14, 9, 5, 4 and 2, one run of 20 s
each, that took the heights with a second round from 6 to 1, p50 from 316 to 301 ms and p99 from 797 to 668 ms. The remaining
one was not examined; a site whose votes are later still is treated as absent.
