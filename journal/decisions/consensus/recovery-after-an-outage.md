# Recovery after an outage

## Problem

Three eighths of the validators are killed, which stalls the chain, and a fifth of all return with empty disks. Callers time out after 5 s and submit again.
A block committed 5 s after the restart, but latency was normal only after 26 to 42 s.

**A wrong guess.** The suspects were the SDK's backoff, its failover and the send windows. None of them was changed. The time went to the heights below the
[fence](round-fence.md): the chain needs the restarted validators, and they may not sign in round 0 of the next W heights.

## Where the time goes

120 two-core machines, 4,000 transfers/s, an outage of 90 s, one run of each commit. Seconds after the restart.

| Phase | Before (f22610b3) | After (4cb741ec) | It waits for |
|---|---|---|---|
| First block | 4.9 | 1.2 | Connections and rejoin answers. Before, also the timeouts of rounds 0 and 1 |
| The 45 restarted validators are level: half, 90%, last | 12.4, 12.5, 12.8 | 3.4, 4.3, 4.5 | The download, at 300 to 400 heights a second, and a moving chain |
| They vote: half, 90%, last | 33.0, 33.1, 33.6 | 4.0, 5.0, 6.5 | The heights below the fence, above which the 24 with empty disks vote |
| Full blocks follow each other | 35 | 5.4 | The same |
| The last waiting transfer has its receipt | 42.8 | 11.8 | 8 to 13 blocks of 2 MiB a second; 65,000 to 105,000 transfers/s after the change |
| Latency is normal: a second's transfers have a p99 of at most 1 s | 42 | 10 | The busiest firm's own backlog |
| Share of the validators' CPU in use, below the fence and while blocks are full | 0.1 to 0.6, 0.5 to 0.7 | About 0.5 in both | The disks wait for 1% of the time |

Before, nine heights took 2 to 5 s each, one after another, while the machines waited for timeouts. The typical waiting transfer had its receipt after about 38 s, and now after about 8 s. A run of 91a60443 was normal after 9 s.
The slowest are those of the busiest firm, since blocks share their bytes equally among the signers that have a backlog.

The limit is the first block plus 400,000 transfers in full blocks, about 1.2 + 5 s. What remains is the 4 s below the fence. Those blocks are nearly empty: they are proposed within
0.3 s, and the clients' backlog spreads only after the first commit has ended the stall of the send windows. Filling them would gain about 1 s by arithmetic, and was not built.

## Causes and changes

| Cause | Change |
|---|---|
| A validator with an empty disk is connected and reports a fence like any other. So the others counted it as a voter, and waited out every timeout of a round that could not succeed. In rounds 1 and 2 they also waited for its proposal | A fenced peer counts once it has abstained or voted above round 0, which shows that it has a round fence. That needs no new message, so it holds for peers of release 0.4.0 |
| Only the active height had a round fence, so each height took five message delays after its parent's decision | Every height in flight has one, and leaves round 0 by abstentions. Round 1 then runs early, as after a lost parent, and each height takes one delay |
| A frozen validator counted as absent only at a height that had stalled, and only the active height can | The active height's stall counts for all |

The higher heights abstain only once the active one has left round 0. A quorum has its fences by then. Earlier abstentions would raise the round fence of each validator that is still asking.

Simulator, 24 validators, an outage of 10 s, seeds 1 to 6. Seconds until the last validator votes in round 0:

| Code | Seconds |
|---|---|
| Before | 25.2, 19.4, 19.1, 11.7, 31.8, 19.9 |
| Only the round fences of all heights | 27.2, 19.5, 16.9, 22.5, 28.9, 21.3 |
| Only the rule for who counts | 7.9, 6.9, 6.0, 6.8, 7.5, 7.2 |
| Both | 4.7, 4.3, 3.7, 4.6, 4.3, 4.0 |
| Both, with four validators frozen instead of wiped; seeds 1 to 4 | 6.5, 6.5, 10.4, 11.7 |
| The same with the third change | 5.2, 4.0, 5.1, 5.1 |

Real processes on one machine with 32 cores, 24 validators, an outage of 60 s; three seeds, alternating. Every audit was clean.

| Commit | First block | Typical waiting transfer | Last one | Latency is normal |
|---|---|---|---|---|
| 157b681e | 4.5, 3.2, 2.6 | 25.0, 27.1, 13.3 | 27.4, 31.5, 15.9 | 28, 30, 15 |
| bff9e7ec | 1.9, 2.0, 1.7 | 5.5, 7.1, 6.6 | 8.1, 9.8, 8.0 | 6, 9, 7 |

## Costs and limits

- Other backlogs are unchanged. With 12 validators on 16 cores, 157b681e and 3b39aa94 alternately, the backlog of a `partition` of 25 s at 12,000/s ended 7, 4 and 6 s after the heal before, and 6, 7 and 5 s after.
  `retry-storm` at 60,000/s had a p99 of 770, 809 and 807 ms before, and 769, 778 and 839 after. No call timed out at that rate.
- A validator that asks after the abstentions gets a fence up to W heights higher. The chain does not need it, since a quorum already signs.
- Faulty validators that answer probes, report no fence and do not vote still cause the old timeouts, if they make the others seem a quorum.
- A chain now passes its first fence sooner, which moved every simulated seed to another path, and showed two older faults. A validator that had just rejoined proposed before its substitute's
  skip certificate arrived; it now waits one round trip. And at the onset of an overload the limit on a block's execution time had no samples yet, so the first large block was a full one.
  It now follows the first block of 16 KiB. With 45 times the CPU cost, the longest gap in 12 seeds fell from a median of 4.6 s (2.7 to 7.7) to 2.7 s (1.8 to 4.5). One slow sample can shrink the next block.

## Catch-up after a crawl

A site of 20 that had crawled for 90 s was level 23 s after the heal, on 120 machines. Its links healed over 4 s, and it then executed 135 heights a second.

| Finding | Change | Gain |
|---|---|---|
| The paused download looked like a stall, so all 20 began to download a snapshot beside the blocks | A pause is no stall | Not measured alone |
| During the pause each follower found its site's leader too slow, so all 20 fetched every block across the links | The pause resets that measurement, and a first window in which the site has nothing does not count | Simulator, 60 validators, a crawl of 30 s: level after 5.0 and 5.5 s instead of 6.6 and 7.3, with a quarter to a third fewer bytes between the sites |
| One job at a time decoded and verified blocks, and the validator's thread waited for it half of the time | Two jobs | Four validators on four cores, one wiped after 26 s at 8,000/s, two alternating runs: level after 0.74 and 0.71 s instead of 0.95 and 0.90 |

With the first two changes, a crawl of 60 s on 120 machines was level after 9.1 s, at 200 to 300 heights a second. Those links have no cap, and all 20 still downloaded for themselves: 1.6 GB for 65 MB of blocks.
Far behind, a follower always tries all peers for a window and keeps the faster, and the download ended soon after it. The time grows with the crawl, by one second for about 15, so one of 180 s needs about 17 s by arithmetic. A [later run](paced-forwarding.md#what-each-change-gains) took 25 s.
Each height costs about 3 ms of CPU time there, half of it to decode the block and verify its certificate.
