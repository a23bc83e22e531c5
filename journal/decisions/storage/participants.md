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

The goal is a p99 of 750 ms for `bench --topology reference --validators 24 --participants 976 --rate 20000`. It is **not reached**. Each row has three runs of 12 s on 32 virtual cores. Every row got its receipt, and the audits found no violation.

| Run | Committed a second | p50, ms | p99, ms | Seconds for which the cores waited for the host |
|---|---|---|---|---|
| 20,000/s | 15,981 to 17,415 | 2,026 to 3,473 | 6,440 to 10,709 | 46 to 348 |
| The same, after a warm-up of 14 s, and with the pair keys derived beforehand | 13,930 to 17,106 | 1,063 to 5,325 | 4,708 to 10,313 | 170 to 308 |
| That at 12,000/s | 9,012 to 11,261 | 707 to 5,372 | 1,258 to 10,262 | 220 to 592 |

The machine is saturated, so the runs show neither a gain of the warm-up nor the network's own limit. The validators took 13 to 19 cores, and the generator, with 1,000 clients and the link emulator, 5 to 7 and up to 8 GB. A small member
signs nearly every transfer singly, so this is mostly the load of single signatures. In a profile with 250 members, no function that depends on the number of members stood out in a validator. In the generator, 9% went to key agreements with new payees.

The first run ended because 1,000 simultaneous dials into the emulator's namespaces used up the process's threads; they are bounded now. Clients that start together also spread their reads of the members' keys, whose effect was not measured. The next step is a run with the clients on separate machines.
