# Batches off the event loop

**Problem.** Relays, and every validator whose block waited, decoded and verified batches on the event loop: a third of its time with singly signed transfers.
Each message was its own call of the verifier, which costs about 45 µs and then 4 µs per signature. An earlier prototype had an unbounded queue ([slow-processors](slow-processors.md)).

## Design

All batches from peers, relayed or not, take one path: a bounded queue per peer, and one background job at a time that takes a share of each queue.
The job decodes, verifies in groups of 128, prepares and looks up. The loop then admits, and forwards what the pool holds. The more the job is behind, the larger and cheaper its groups.

- **Small work stays inline.** At 4,000/s a validator verifies about 400 bundles a second of four signatures each, and a job would add a wake-up and a turn to each. Up to 0.3 ms of estimated work runs on the loop.
  Its lookup can read the disk, so a peer that sends a long-committed batch has no inline work for 10 s.
- **The estimate counts operations.** A compact batch of 10 KB can hold 2,048.
- **Data above 32 KiB leaves the votes' frame** for the bulk connection, whose writer goroutine also encrypts it.

## Faulty peers

The inbox limited each peer to a quarter of the loop, and that no longer covers this work. A peer is now charged for each batch that neither the pool nor a block takes, and may waste a quarter of a core.
Beyond that its queue waits. It is not dropped at once, since a faulty signer can make an honest carrier's batches useless, though only at a lower rate.

The job cannot ask the pool whether it has space, so it verifies before that test. A filter by deadline and key was rejected: a proposed block may need such a batch, and under load some block always waits.
An invalid signature ends its sender's checks, also for batches that a block lacks. No supported release passes on an unverified batch, so the second budget for those is gone.

## Overloaded processors

Simulated: 12 validators, 4,000 transfers/s for 15 s, and 45 times the processor cost, so that a full block executes in 1 s. Other changes landed between the rows.

| Variant | Seeds | Longest gap, s | p99, s | Pending at the end |
|---|---|---|---|---|
| Before | 3 | 5.0 to 8.4 | Not reached | 45 to 70% |
| Verification in the job | 4 | 2.5 to 4.9 | 14 to 26 | 0 |
| Grouped messages | 12 | 1.5 to 4.8 | 10 to 25 | 0 |
| A block limited to 400 ms of execution, by the median of three blocks | 12 | 1.6 to 3.1 | 12 to 16 | 0 |
| **The same, by the fastest of six** | 12 | 1.6 to 3.1 | 11 to 15 | 0 |

The median would let a faulty proposer's run of two costly blocks shrink its successor's. An earlier attempt with 200 ms was dropped, lest busy machines get small blocks when they need large ones.
This limit acts only after six blocks in a row at a twentieth of the usual speed. The longest gaps now precede its first samples.

`TestKnownIssueChainCollapsesWhenProcessorTimeIsShort` remains. Its transfers are sampled, so no limit in bytes acts on it. With real sizes its factors of 20 and 30 give 100 and 16 to 21 heights, and gaps of 0.5 and 1.6 s.

## What gained nothing at 4,000/s

Simulated with 36 validators, real sizes and one seed:

| Variant | p50 / p99, ms | Fetches | Frames per height |
|---|---|---|---|
| Unchanged | 367 / 473 | 18 | 1,409 |
| Carriers hold small batches for 25 ms, not 150 | 367 / 474 | 27 | 1,439 |
| The first fetch after 10 ms, not 40 | 369 / 475 | 92 | 1,427 |

A proposal already ends the carriers' wait, and a block's signatures take under a millisecond in one group. Both constants stay.
