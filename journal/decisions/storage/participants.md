# Members without a validator

## Problem

A small firm had to run a validator to hold an account, and every validator adds to the cost of each vote. A trial as a user found that an issuer of a dummy currency
could already open accounts and pay, so the ledger lacked only the role. That trick ends at 256 members, and leaves such a member without history after a week.

## The role

| Option | Result |
|---|---|
| A firm with stake 0 | It would be in every epoch, which clients download and verify, and each admission would start one |
| An issuer without currencies | That is already the administrator of an estate, whose accounts receive nothing |
| **A third list in the rules, with an ordinary member record** | Chosen. No epoch changes, and clients of release 0.3.0 find its encryption key like any other |

Every change validated all members' keys, about 6 µs of curve arithmetic each. A participant's keys are validated only by the action that sets them. The test for a payee's membership searched the lists of
firms and issuers, and is now one map lookup. A client converted every member's encryption key at each refresh, and now converts a key when it first pays that member.

## History

A history segment proves its operations, but not that it omits none, so a client accepts it only from a server that it has a reason to trust.

| Option | Result |
|---|---|
| An observer per participant | A site serves 16, and the participant would still run a node with the whole ledger |
| A setting in the validator's and the client's configuration | No protocol change, but a forgotten line shows a week later, when the blocks are gone |
| **A sponsor in the ledger's state** | Chosen. The validator reads whom it sponsors, and the client proves whom to ask |

One pass over a block serves all sponsored members, each with its own directory and budget, so that none can use up the sponsor's.

A member that joins on day 100 has no history for the first 99 days anywhere, and its index refused every duplicate check. That was so for new firms too. A name with accounts is never admitted
again, so the ledger records the height of each admission, and a new index starts there.

## 1,000 members on one machine

The goal is a p99 of 750 ms for `bench --topology reference --validators 24 --participants 976 --rate 20000`. The first attempts missed it. Each row has three runs of 12 s on 32 virtual cores. Every row got its receipt, and the audits found no violation.

| Run | Committed a second | p50, ms | p99, ms | Seconds for which the cores waited for the host |
|---|---|---|---|---|
| 20,000/s | 15,981 to 17,415 | 2,026 to 3,473 | 6,440 to 10,709 | 46 to 348 |
| The same, after a warm-up of 14 s, and with the pair keys derived beforehand | 13,930 to 17,106 | 1,063 to 5,325 | 4,708 to 10,313 | 170 to 308 |
| That at 12,000/s | 9,012 to 11,261 | 707 to 5,372 | 1,258 to 10,262 | 220 to 592 |

The machine is saturated, so the runs show neither a gain of the warm-up nor the network's own limit. The validators took 13 to 19 cores, and the generator, with 1,000 clients and the link emulator, 5 to 7 and up to 8 GB. A small member
signs nearly every transfer singly, so this is mostly the load of single signatures. In a profile with 250 members, no function that depends on the number of members stood out in a validator. In the generator, 9% went to key agreements with new payees.

The first run ended because 1,000 simultaneous dials into the emulator's namespaces used up the process's threads; they are bounded now. Clients that start together also spread their reads of the members' keys, whose effect was not measured.

On separate machines, one run each had a p99 of 1,441 ms with 24 validators, and of 1,064 ms with 120 on a noisy set. Both precede the longer batch gap below.

## Where the time went

Profiles were flat: no function of a validator or of the generator had a tenth of the time, apart from system calls. The p99 of single seconds showed two causes.

**The generator's collections stalled every client at once.** 1,000 clients hold 1.6 GB, and marking that took 7 to 13 s of CPU on a machine without any to spare. The generator fell up to 2 s behind, the link emulator with it, and the clients then missed their
heartbeats, failed over and opened new connections. Real participants are separate programs, so this belongs to the harness. It now does not collect until its heap reaches a limit that covers the run.

**Each signer sends a batch per gap.** The advised gap followed only the pending bytes, and was about 21 ms. By the traffic's distribution that is nearly 10,000 batches a second, each of which every validator verifies, meters and executes.
The gap now grows with the number of signers that have pending batches, from 200 on, and for that reason up to 100 ms. The network of 120 is unchanged.

Each row is one run of 15 or 18 s per figure on an otherwise idle 32-core machine, whose host took 0 to 23% of the CPU. Only large differences mean anything. "Scarce" is `bundle_interval` 20 ms and `vote_paths` 2.

| Generator | `batch_gap` at 1 MiB | p50 / p99, ms | Generator behind by, ms |
|---|---|---|---|
| With frames of 32 KiB in place of 512, and its memory touched beforehand | 14 ms, the default | 1,969 / 4,334; 688 / 1,871 | 1,662; 831 |
| | 40 ms | 915 / 2,698 | 1,832 |
| | 80 ms, scarce | 552 / 1,214 | 421 |
| And one list of members for all clients, on 10 threads | 14 ms | 8,913 / 18,759 | 1,769 |
| | 80 ms, scarce | 1,221 / 3,734 | 1,971 |
| The same, with `GOGC` 800 and one thread per validator | 80 ms, scarce | 673 / 3,025 | 1,962 |
| All threads, and no collection | 14 ms | 590 / 972 | 99 |
| | 40 ms, scarce | 518 / 798 | 45 |
| | 80 ms, scarce | 506 / 771; 508 / 716 | 28; 34 |
| | The same, one thread per validator | 513 / 764 | 12 |
| | **60 ms** | 511 / 707 | 56 |

Two further runs on 10 threads with one path for batches had p99 of 5.3 and 24 s, at 9 and 23% of steal. Fewer threads for the generator were a wrong guess: they only prolong a collection. The smaller frames and the shared list save about 1.7 GB
of heap by their sizes, but showed no gain by themselves. The scarce settings added nothing to the gap.

| Default settings, three alternating runs of 12 s | p50, ms | p99, ms | Cores per validator | Steal |
|---|---|---|---|---|
| Without collections (2ea90a2d) | 624, 585, 586 | 1,045, 925, 924 | 0.78 to 0.81 | 1.5 to 4.7% |
| And the gap that follows the signers (cc16a471) | 540, 564, 532 | 763, 870, 800 | 0.72 to 0.74 | 4.0 to 8.8% |

**The goal of 750 ms is still missed.** Every audit was clean. The machine remains the limit: the validators and the generator keep 23 of its 32 virtual cores busy. The default run of 60 s, and the longer gap on separate machines, were not measured.
