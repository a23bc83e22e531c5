# One flow control: the advertised credit

## Problem

Release 0.1.0 stacked three controls that knew nothing of each other: the SDK's gap and window, which guessed the load from latency
and refusals; the [pacer](partition-backlog.md) at the origin; and the mempool's limits. Near capacity the busiest firm was refused,
paused and restarted its window while blocks had space, so its queue set the p99 of the whole network.

None of them reacted to saturated processors or links. With chained precommits, 120 two-core machines collapsed at 50,000
transfers/s, which release 0.1.0 had held: late validators were suspected, copies sent on suspicion and downloads of blocks that a
validator already held tripled the traffic, and nothing slowed the senders. [Throughput](throughput.md) has the repairs of those two.

## Design

Every mempool holds every signer's pending batches, so each validator can compute the same allocation without a message.

| Question | Choice | Reason |
|---|---|---|
| Unit | Pending bytes per signer, not a rate | A window clocks itself by commits, and a stall stops it without a timer |
| Division | Max-min fair | An equal share is 200 KB among 120, and the busiest firm needs 4 MB at 100,000/s |
| Total | 4 blocks plus one second of commits | A slow network needs seconds just to copy the 12 blocks that a fast one needs |
| Growth | At most three times the recent peak per one-way delay | After a partition 120 origins see empty mempools at the same time |
| Congestion | The total shrinks while 8 heights in a row take 250 ms longer than usual | That delay rises wherever the bottleneck is, and one failed round delays fewer heights |
| To the client | The credit and half as much again, and the gap between batches | The next batch is then at the validator when a commit makes space |

The validator still enforces the credit, since a client may ignore it. The SDK bounds what it accepts, since a validator may lie. The
old window remains only for validators of release 0.1.0, in `window_v1.go`.

The same controller gives catch-up its budget: the rate of commits, or 2 MiB/s under congestion, and no limit at low load or in
a stall, when the chain may be waiting for those who are behind.

## Measurements

The credit came in one commit with the other repairs, and was not timed apart from them. With it, 120 machines offered 100,000/s for
12 s stayed at full blocks (median 2,082 KB) and 1.23 copies per site, and every transfer got its receipt. At 75,000/s the worst firm's
p99 was 1.1 to 1.4 times that of all transfers. [Throughput](throughput.md#protocol-2) has the runs.
