# Batches off the event loop

**Problem.** Relays, and every validator whose block waited, decoded and verified batches on the event loop: a third of its time with singly signed transfers.
Each message was its own call of the verifier, which costs about 45 µs and then 4 µs per signature. An earlier prototype had an unbounded queue ([slow-processors](../../bugs/consensus/slow-processors.md)).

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

## Singly signed transfers on real processes

12 validators on one 32-core machine, apparently without AVX-512 IFMA, offered 40,000/s for 10 s; three runs each. The rate includes the drain.

| Build | Committed per second | Heights in the 10 s | Longest gap, s |
|---|---|---|---|
| cd289d5d | 9,400 to 10,100; two runs left transfers pending | 15 to 27 | 1.1 to 1.7 |
| No scans, and this design (5d0d1ba0) | 14,800 to 16,800 | 43 to 56 | 0.5 to 0.7 |

**Wrong guess: the CPU limited the drain.** The default load quota allows one firm about 4,500 singly signed transfers a second, and the busiest sends more. The benchmark now sizes that quota.
A batch cost about 60 µs there: 16 for its signature, 23 on the loop, 9 to decode, prepare and execute, and 12 for the API, sockets and collector. So 40,000/s needs 2.4 cores on that processor.
The floor is the signature, 4 to 7 µs with IFMA, and about 3 for the transfer. The loop's part is cache misses in about 35 map operations; none exceeds 2%. Only a bundle of batches as the unit of the mempool would remove them.

Three changes followed (3d7625a4, 31bbd40b):

- A busy firm's batches travelled as one message each through every hop. The origin, the collector and each relay now group them.
- High load was measured in bytes, so a network that was too busy for 17,000 single transfers a second kept its second copies. A batch now counts 384 bytes more.
- The client sent two HTTP/2 frames per batch, and now sends one per group. `BenchmarkSubmit/batch=1` takes 6.4 to 6.7 s of CPU for 30,000, against 7.4 to 7.6.

120 two-core machines at 30,000/s, one run each, on different sets and with other changes between them:

| Build | Committed per second | p50 / p99, ms | Frames per height |
|---|---|---|---|
| Before these changes and the quota | About 22,000 | Backlog | 17,500 |
| After them, with one validator absent | All | 713 / 1,322 | 9,400 |

The target of 1 s is missed. Blocks wait 21 ms for batches at the median validator, and about half of the signers are marked, so their batches wait for a confirmation.

## A second job

At 210,000 transfers a second, blocks [waited 96 ms for old batches](least-age-of-a-batch.md) with 0.9 of two cores in use. One job idles while its result waits for the loop, so its queue is the suspect.
A second one now starts once batches have been due for 10 ms, and the results are admitted in order. `unverified_bytes` and `batch_wait_micros` show the queue.

12 validators without IFMA, offered 40,000 singly signed transfers a second for 10 s, in alternating runs. The host withheld CPU time in all but the last, which confounds the comparison.

| Jobs | Committed per second, with the drain | p99, s | Wait for the host's CPUs, s |
|---|---|---|---|
| One (9fd021de) | 19,100; 23,000; 25,100 | 11.8; 9.2; 7.5 | 156; 138; 60 |
| Two (26d51682) | 22,300; 28,300; 37,300 | 9.4; 6.6; 1.6 | 206; 76; 2 |

The quiet run carried about all of the load with 1.6 cores per validator, and missed the target of 1 s.

On 120 machines at 210,000/s it showed no gain: 160,000/s in one run with three failed rounds, against 182,000/s and none in one run of an earlier build. The queue was empty at 9 of 12 sampled
validators, and blocks still waited 75 ms for batches. So that wait arises upstream, perhaps at lagging collectors and carriers; no run has traced it. The second job stays for the table above, and needs alternating runs at that scale.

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

## What limits singly signed transfers

`bench --validators 12 --topology reference --rate 40000 --max-batch-operations 1 --duration 20s` on a quiet 32-core machine, alternately. The launcher gives each validator two threads. A guess was
that the event loop waits for one of them.

| Threads | p50 in ms | p99 in ms |
|---|---|---|
| 2 | 803, 766, 709 | 1,938, 1,299, 1,162 |
| 3 | 1,043, 814, 889 | 2,229, 1,895, 1,701 |

So the target of 1 s is missed, and a third thread is worse. Each validator takes 1.7 cores, or 42 µs for each transfer, and the clients take 5. That leaves 5 or 6 of 32 idle, and 8 to 13 blocks a second
instead of 18. The profile is flat. On separate machines it has 35% in the verification jobs (signatures 19, decoding 8, preparation 7), 37% on the event loop and 9% in execution. A tenth of all
is cache misses in the maps that each batch enters. Only less work per batch would help, and no single change there gains over a tenth.
