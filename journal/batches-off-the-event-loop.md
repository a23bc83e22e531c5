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
