# What protocol 5 costs

**Question.** Do batch version 2, the read barrier and the mountain range's state record slow the main job?

Release 0.3.0 and commit 771e58b3 ran alternately on one otherwise idle 32-core machine. That commit does not store the mountain range on disk yet.

    wickerline bench --validators 120 --topology reference --scenario steady --rate 4000 --duration 20s --seed 1

| | p50 ms | p99 ms | Cores per validator | MB across site links | CPU seconds lost to the host |
|---|---|---|---|---|---|
| 0.3.0 | 517, 510, 504 | 682, 680, 673 | 0.171, 0.168, 0.163 | 172 to 173 | 45, 25, 14 |
| Protocol 5 | 541, 515, 534 | 728, 693, 726 | 0.175, 0.170, 0.175 | 178 to 179 | 127, 35, 45 |

Every run gave all 80,064 rows a verified receipt, with no violation. **The median p99 is 7% higher,** above the range of 0.3.0. The runs of protocol 5 also lost more
CPU to the host, and this machine has none to spare, so three runs do not show how much of that is the code. The 3.5% more bytes are probably the nonce and the checked-through
time; that was not traced.

Other costs have their own entries: [idempotency keys](idempotency-keys.md) about double the execution of a transfer that has one, and
[a read](read-barrier.md) takes one more round trip.

## Lines

Without tests, test tools and generated code, the Go and TypeScript source went from 99,784 lines at 0.3.0 to 104,027 at 4ec721a1: 12,138 were deleted and 16,381 added.
The guess that stating the facts would make the product smaller was wrong. The read barrier, ancestry proofs and history segments are new mechanisms, and the readers of
protocols 1 to 4 must stay.
