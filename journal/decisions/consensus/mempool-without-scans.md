# A mempool without scans

**Problem.** Offered 16,000 singly signed transfers a second, 120 machines committed 4,700. Their pools held 38,000 batches, many of them
already committed, and nine functions scanned them at each turn, round, tick, commit or proposal. The pauses fell on the serial chain of proposals, so the backlog sustained itself.

## Committed batches

A batch could wait at its origin while a copy committed through another validator, and enter the pools after their memory of 65,536 IDs had forgotten it.
Now no pending batch has committed:

- Each batch is looked up in the ledger once, by the API's goroutine or the verification job. The result carries the ledger's height.
- `committedSet` covers the blocks since that height. It drops a generation only eight blocks after the ledger has applied it. An older lookup is repeated.
- A commit purges the origin's backlog as well as the pool.

So a proposer's selection, `hasWork` and the quota check need no lookup. `ErrCommittedBatch` is gone: a committed batch is a duplicate, and the API answers it from its block.
The cost is that no second execution answers a retry whose block the validator lacks. That worked only once every pool had forgotten the batch.

## What replaced each scan

| Scan | Replacement |
|---|---|
| Removal at a commit; expiry | Per-signer queues with sequence numbers and tombstones; a deadline heap |
| Reports, per round and receiver | What is reportable is a prefix of a signer's queue. One cursor per signer and receiver, rewound when a proposal loses |
| `hasWork` | The four oldest and four newest batches of each signer |
| Selection | A pointer comparison skips the ancestors' batches. After 256 refusals it tries only the newest 256, cancels and changes |
| Eviction | Only batches older than two reviews, and 8,192 a second |
| Resends | One FIFO for each delay |
| Pulls | One queue per reporter, of which a round visits 512 |
| Idle signers | Leave every list |

**Rejected, by reasoning.** Lists by state (ready, proposed) do not fit: "proposed" depends on the ancestors of the height that asks, and two heights can ask in one turn.
A plain limit on refusals would let a stolen key hide its own revocation behind a flood. One report log for all signers would let a flood delay the others' confirmations.

**A trap.** The pointer to the block that has taken a batch must be cleared when a wrong compact list is dropped. Otherwise a faulty proposer could keep any batch out of its block's descendants.

A report was also limited to 1,500 IDs per 50 ms, or 30,000 batches a second. A round now sends up to 6,000.

## Result

`go test ./internal/validator/batches -run '^$' -bench ThreadTime` receives, reports, selects and commits 500 batches per height beside a constant backlog, and times only the loop.
Median µs per batch, on a busy machine; "before" is one run that includes one unsuccessful `hasWork`, and "after" is two runs:

| Pending batches | Before | After |
|---|---|---|
| 1,000 | 15 | 4.0, 4.7 |
| 10,000 | 52 | 4.6, 4.9 |
| 50,000 | 192 | 4.8, 5.7 |
| 200,000 | 1,002 | 5.6, 7.3 |

What still rises is cache misses, and the bounded review of old batches. A change of the epoch is the one remaining pass over the pool.
