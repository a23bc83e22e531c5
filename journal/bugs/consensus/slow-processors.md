# Slow processors made every proposer overdue

Known from runs on hosts that steal processor time. A model traced it in the simulator, with the reference links and 4,000 transfers a second.

**A wrong lead.** The first test sampled the transfers, so no limit in bytes applied. Its longest stall was a block of 6.6 MB, three times the limit.
All runs below execute every transfer.

**How it showed.** With 12 validators and 30 times the processor cost, one height took four rounds and 8 s, while the links were nearly idle.

**Cause.** A full block took its proposer 0.65 s to execute. Each candidate was skipped as overdue after about 0.45 s, and so was its substitute, so two rounds
had no proposal at all. The margin for large blocks was a constant 200 ms, and the measured lateness needs 15 late heights to rise.

**Fix.** A validator measures its own execution time per byte, and gives the proposer at least what it would need itself for the pending batches, up to 2 s.
It takes the median of three blocks. Silent proposers cannot raise it.

| Validators, cost factor | Seeds | p99 before, s | After | Longest gap before, s | After |
|---|---|---|---|---|---|
| 12, 25 | 1, 2 | 5.4, 5.7 | 3.9, 6.6 | 1.6, 2.8 | 1.0, 1.2 |
| 12, 30 | 1 to 5 | 25, 26, 18, 15, 23 | 10, 10, 18, 11, 10 | 8.2, 3.7, 2.8, 4.0, 6.5 | 1.6, 2.5, 2.7, 2.3, 1.8 |
| 24, 30 | 1 | 22 | 30 | 2.4 | 4.2 |

**What remains.** At a factor of 45, one vote takes up to 4 s to leave all validators, rounds fail, and gaps reach 6 s. By reading, their consensus threads are busy with the
signatures of relayed batches, which have the same priority as votes. Two fixes failed; see below. The one run with 24 validators got worse, and was not traced. None of this ran on real processes.

**Cost.** Where execution is slow, a silent proposer is skipped that much later. With two unshared cores a full block takes about 22 ms, below the earlier margin.

**Tests.** `TestChainSlowsDownWithoutAStallWhenProcessorTimeIsShort`. [A later design](../../decisions/consensus/batches-off-the-event-loop.md) fixed what remains.

## Batch checks off the consensus thread

At a factor of 45, one validator's consensus thread worked for 38 s of a run of 51 s: 20 s on frames, 7.5 s on the signatures of batches, 5 s on the API and 2.5 s on commits.
Prototypes, with 12 validators and seeds 1 to 3:

| Variant | Longest gap, s | p99, s | Pending at the end |
|---|---|---|---|
| Unchanged | 7.3, 5.0, 8.4 | Not reached | 45 to 70% |
| Checks of batches cost nothing, as a bound | 1.2, 1.4, 2.8 | 11, 12, 13 | 0 |
| A relay verifies in a background job, and forwards after it | 3.4, 5.4, 4.5 | 22, 25, 25 | 0 |
| Also the checks that a block or a proposer waits for | 6.9, 3.9, 6.1 | 30, 24, 26 | 0 |

So the checks are the cause, but moving them leaves gaps above 4 s, probably because they then wait behind executions on the other core. The first prototype does help: at a
factor of 30 its p99 was 4 to 5 s. It was not kept. It leaves the fault, its queue had no bound, and it takes the checks out of the sender's share of the thread.
Its cost at normal speed was not measured.

## Restored bounds

The fix above also replaced two tests whose faults were not gone. Both are back, unchanged.

**`TestKnownIssueChainCollapsesWhenProcessorTimeIsShort`.** With 24 validators and sampled transfers, a factor of 20 gives 67 heights, and 30 gives 4 with a gap of 10 s.
The work then exceeds the core for background jobs, so each block is larger than the last. With real sizes `max_block_bytes` ends that growth, and one seed met the same bounds: 19 and 6 heights, and a gap of 4.1 s.

A failed attempt limited a block to what its proposer executes in 200 ms. With real sizes that gave 13 heights and a gap of 3.0 s, but the first five
heights failed a round each as before. It cannot act on the sampled run, whose blocks have fewer bytes than the one full batch that any limit must admit.
I did not keep it: the measured time includes the wait for a processor, so a busy machine would get small blocks when it needs large ones, and I could not measure that at scale.

**`TestKnownIssueLateProposalsLeaveABacklogThatOutlastsEveryStall`.** A transfer waits 18.8 s, against a bound of 11 s. No fix is possible within the chain's parameters:
blocks are full at about 8,100 transfers, the load brings 8,000 per `min_block_interval`, and failed rounds lose 11 s. A drain needs larger blocks, or block times
closer together than that interval, and the members have voted on both. Dating blocks back into the lost time would keep the rule but misstate their time.
