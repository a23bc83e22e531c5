# A volume for each member, within a disk budget

## Problem

Protocol 4 gave each member 1 MiB/s, and bounded the sum by a shared refill of 7 MiB/s. [members-fill-disks](../../bugs/storage/members-fill-disks.md) shows why no such rule is free: it cannot tell the busiest firm from a flooder. Metered
over a week, 5 flooders slowed the largest firm at the design load, and 39 needed 5 TB. At 20,000 transfers/s the honest load alone exceeds the shared refill. Three more costs showed with age and with 1,000 members:
a failure counted 16 times toward the volume, so a retry storm used up an honest firm's disk quota; a repeat cost 512 whether its record was cached or took two disk reads; and each block copied, sorted and hashed every signer whose buckets were not full.

## The volume

Only the consortium knows which firms are large, so it states that. The sum of the bursts and of the rates times the retention must fit `disk_budget`, in the genesis file and after every change. No refill then depends on another member.
In the same week, with every firm at its design volume, no number of flooders from 2 to 119 delays a firm, and the total stays below the budget of 3 TB.

| Question | Options | Choice |
|---|---|---|
| The burst | 8 GiB each is 8.6 TB for 1,000 members, and only 35 minutes of a firm with 10,000/s | A day of the rate, so a firm may send all of a day's payments in its business hours. It adds a seventh to the budget |
| A member without its own volume | An equal share of the remainder would shrink with each admission | The value for all members, which the budget counts once for each |
| The activation | Equal shares of 7 MiB/s slow the largest firm within ten hours; 1 MiB/s each is a budget of 76 TB | The shared refill lasts until a vote declares the budget |

The shared refill therefore stays in the code, which the replay of protocol 4 needs in any case.

## Old IDs

A failure now costs its bytes, like any operation. What an old ID really costs is time, so it is charged to `load`: 8 KiB for each record older than 4,096 blocks that an operation finds. That holds one member with default quotas to about 1,500 a second, against 14,000.

| Option | Result |
|---|---|
| Count the reads of the index | Each later optimization of the lookups would change consensus |
| Refuse a signer's further operations after some hundred old IDs in a block | A hard bound, but the lookups run in parallel before execution, and clients of release 0.3.0 do not retry an unknown refusal |
| Derive the worst case from the results | Tried first. A refusal, a rejected return and a repeat with an alias hide the age of their records, so they paid as if all were old. That is what an honest firm sends after a stall: in the audit's 45 s stall, 25,961 operations had no answer three minutes later |
| **Count the old records that the operation's keys have** | Chosen. It depends only on the state, and the lookups have already found them |

The charge follows the block, so the worst single block is bounded by `signer_block_operations`. That limit counted a payment with two keys and an alias once, and a return with its ten lookups once. It now counts lookups.
A batch of cancels paid no load when its signer had none, which admitted a million old IDs at full speed; it pays for them in cancels.

`BenchmarkBlockOfOldIDs` executes one member's block of random old IDs among 4 million, with an empty page cache, on a quiet machine with a virtual disk:

| IDs in the block | 4,096 | 8,192, the default | 15,625 |
|---|---|---|---|
| ms, in three runs | 53, 68, 81 | 92, 108, 149 | 147, 156, 255 |

Four later runs on a busier machine took 108, 109, 124 and 143 ms at the default. The goal of 100 ms is thus missed there, and met at 4,096. The disk is the limit: an old ID needs one page of a run and one of a segment,
and a C program that only prefetches and reads 16,384 random pages took 106 to 129 ms with 4 threads, and longer with 16. Saving the first read would need the runs in memory, 10 B per ID; saving the second, records sorted by key, whose every
merge would rewrite six times the bytes. Neither was built. The default stays, since 4,096 lookups are only 1,365 imported payments a block, and one
batch may exceed the limit in any case. A network can set it. A firm with half of 125,000 transfers a second does not need more than the default: with it, 12 validators on the reference network had a p99 of 798, 843 and 1,015 ms.

## Idle signers

Each signer's entry now has the time and the network's summed load at its last update, and the entries form a Merkle tree. Refills only lower the used amounts, so one late refill equals one per block; a test compares the two.
`BenchmarkBlock` of `internal/ledger/quota` meters and hashes a block of ten signers:

| Signers whose buckets are not full | 10 | 120 | 1,000 | 4,000 |
|---|---|---|---|---|
| Before, µs | 6 | 88 | 893 | 4,222 |
| Under a disk budget | 6 | 31 | 52 | 67 |
| Without one, where the shared refill updates all | 9 | 108 | 897 | 3,981 |

These are medians of three runs on a busy machine. What remains is the depth of the tree.
