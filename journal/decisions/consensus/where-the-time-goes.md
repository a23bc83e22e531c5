# Where the time goes

## Questions for 120 separate machines

One machine has no spare CPU for 120 validators, and 24 validators have proved no model of 120 at saturation. So these need the full size:

| Set | Questions |
|---|---|
| A: 120 four-core machines, 7 for clients | In which phase does a transfer lose its time above the floor, at 4,000/s and at the highest rate? Are the machines busy, late or waiting? What is the highest rate with a p99 under 2 s? Does 125,000/s hold with one dominant firm for three minutes, with a site's outage, and while a quarter of the validators restart? |
| B: 120 two-core machines with packets of 1,500 bytes, 6 for clients | A crawling site had a p99 of 75 to 84 s with packets of 60,000 bytes, against 2.4 s on one machine. Is that the emulated link's queue, or do 20 validators send more than the links carry? |
| C: 120 two-core machines, 6 for clients | Does a client gain by avoiding its slow validator? What does each deliberate wait cost in latency and save in CPU, at 4,000/s, at 140,000/s and with singly signed transfers? Does the second verification job help at saturation? |
| D: as C | At saturation, half of the next proposers wait 100 to 300 ms for a batch. Does it help if they pull it from the sender of the order, if orders go two runs ahead, or if blocks take only batches that every site has? |
| E: as B | Does the crawling site keep up, now that its retransmissions, certificates and hedged reads are reduced? |
| F: as A; G: as C | What are the figures of the release, beside release 0.3.0? |

**Method.** The validators log the end of each phase of each height, and `scripts/show-stages` joins those times with each transfer's. Clocks were stepped to one machine's before
each run; they had differed by 4 ms at the median and by 130 at most. A floor counts propagation alone: the fastest route between two sites, and 81 of 120 votes at each step.
Times are in ms, and all runs have seed 1.

## First table: set A at e5b54d4a

One run of 25 s at each rate. Later runs had fixes of the benchmark. The host took 2.4 to 2.9% of the median machine's CPU, over 30% of seven machines', and up to 66%.

| | 4,000/s | 250,000/s | 400,000/s offered |
|---|---|---|---|
| p50 / p99 | 385 / 596 | 542 / 766 | 1,042 / 17,539; 365,000/s commit |
| Limit | 342 / 449 | The same | About 650,000/s |
| How the limit is counted | Propagation, with a block every 48 ms and today's order of proposers | The same | Four cores over the 2.2 that a machine used at 365,000/s. With each byte hashed, decrypted and copied once it would be about 2 million. |

**A height.** The time from the proposer's selection until 50%, 90% and all of the validators had finished each phase, as a mean over the heights:

| Phase | Floor | 4,000/s | 250,000/s | Saturated |
|---|---|---|---|---|
| The proposal has arrived | 53, 112, 112 | 66, 120, 148 | 81, 132, 150 | 124, 173, 478 |
| All its batches have | | 74, 123, 183 | 87, 139, 221 | 140, 224, 655 |
| Executed | | 76, 124, 201 | 101, 151, 312 | 187, 303, 1,233 |
| Prevote synced | | 78, 125, 218 | 102, 152, 319 | 189, 309, 1,233 |
| Prevote quorum | 159, 203, 203 | 182, 218, 270 | 207, 242, 349 | 314, 350, 1,233 |
| Precommit synced | | 185, 219, 283 | 209, 243, 355 | 315, 356, 1,233 |
| Decided | 253, 293, 293 | 279, 315, 349 | 307, 342, 410 | 419, 452, 1,235 |
| Committed | | 282, 316, 377 | 312, 347, 452 | 432, 483, 1,347 |

**What the first 90% did meanwhile**, as shares of that time, and their machines' cores:

| | 4,000/s | 250,000/s | Saturated |
|---|---|---|---|
| Computing: executing the block | 0.4% | 4% | 9% |
| On disk: three syncs, and the ledger's commit | 1.4% | 2% | 4% |
| Waiting for the proposal | 22% (62 ms) | 24% (74 ms) | 27% (116 ms) |
| Waiting for batches; for the parent's execution | 1.6%; 0 | 1.5%; 0.3% | 5%; 3% |
| Waiting for prevotes; for precommits | 41%; 33% | 37%; 31% | 29%; 24% |
| Cores of four: user, kernel, stolen, idle | 0.29, 0.35, 0.27, 3.11 | 0.96, 0.69, 0.22, 2.08 | 1.32, 0.87, 0.27, 1.47 |
| The validator's own cores | 0.42 | 1.18 | 1.60 |
| Of those, sending and receiving (profiles of six validators) | 16% | 12% | 10% |
| The rest of the busy cores, mostly the virtual network's tunnel | 0.22 | 0.47 | 0.59 |

**A transfer.** Means of those around the median, and of the slowest 1%:

| Phase | Typical floor | 4,000/s: typical | Slowest | 250,000/s: typical | Slowest |
|---|---|---|---|---|---|
| Until the first block that it could reach | 58, and half a block interval | 90 | 93 | 95 | 102 |
| Until the block that took it | 0 | 15 | 158 | 125 | 361 |
| The proposal reaches the firm's validator | 58 | 64 | 131 | 78 | 97 |
| Batches, the parent, execution | 0 | 5 | 98 | 18 | 63 |
| Two votes with their syncs | 197 | 206 | 148 | 211 | 191 |
| The commit, and the client's check | 0 | 4 | 46 | 13 | 23 |
| All | 342 | 385 | 673 | 540 | 838 |

**Why the last were last: slower machines.** At 4,000/s one validator was the last of its site at 95% of the heights, by 79 ms, and its host took 66% of its CPU. The next five
lost 24 to 60%. None had a fault. More work mattered only at saturation, where the validator of the fourth busiest firm was last half of the time, with 2.3 cores and no steal.

### What follows

- **At 4,000/s it is the tail.** The typical transfer is 13% above its floor. The slowest 1% belong to the firm of that starved validator, which sends 6% of the traffic and had a p99 of 791. The
  other busy firms had 474 to 546. The validator had declared itself slow, so no other firm waited for it, but its own client did.
- **At 250,000/s the machines wait**, half idle. Most of the excess is before the block: the client's gap between batches, relays that gather, and the wait until a batch has spread or is confirmed.
- **At saturation it is the chain of proposals.** A run of two blocks takes 229 ms, against 43 of propagation. The next proposer executes up to four blocks in series, of about 45 ms each, and in a
  quarter of the runs first waits over 50 ms for a batch. Only half of the orders were executed before their proposal arrived.

### The other runs of set A

| Run | Result | Audit |
|---|---|---|
| `dominant-firm`, 125,000/s, 180 s | 529 / 675; the worst firm's p99 834; 0.82 cores | Clean |
| `restarts-together`, 125,000/s | 537 / 819; in the fault 879; the last was level after 22 s | Clean |
| `site-outage`, 125,000/s | The other sites: 563 / 844. The cut site's backlog of 1.1 million had drained 25 s after the heal. | Clean; four starved validators missed the start |
| The runs of the table | | Clean at 4,000/s. At 250,000/s one site's balances, and at 400,000/s the evidence, were read too late. |

Two more runs lacked one site's client, and count for nothing.
