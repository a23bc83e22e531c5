# Payment identity in the ledger

## Problem

Up to protocol 4 the ledger knew one ID per operation and forgot it after the retention. Clients inferred the rest: whether
a `TxId` under a new `UETR` was an old payment, and whether an ID had been used before the horizon. Each inference had a
counterexample that paid twice (`payment-preconditions.md`, `sdk-pays-forgotten-id.md`, `retention-shortened-after-check.md`).
Protocol 5 puts both facts into the signed bytes. `docs/reference/ledger.md` has the rules.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a key on the wire? | A string in the form of an ID, which the ledger hashes with the payer like an ID | The 16-byte index key saves 21 bytes, but lets a member consume another's IDs. Hashing it again with the payer prevents that, but then no key collides with an ID. |
| Where do the new fields go? | Sections before the kind, marked 0x1e and 0x1f | The kind byte has no spare flag: a fourth would leave 15 kinds, and there are 16. A count in every operation would give one transfer two digests, one per batch version, and a retry across an upgrade would conflict with itself. |
| What selects the new results? | The batch's version | By protocol, a 0.3.0 client could not decode the result of its repeated transfer. By version, each tool can also switch on its own. |
| Where is the original's kind? | The top byte of the record's index, which is always 0: a block of 8 MiB has under 2^20 operations | A longer record needs a migration of every segment and snapshot. |
| What does a lookup of a bound ID return? | The receipt of the duplicate that bound it. Its position replaces the digest in the binding. | The original's receipt does not contain that ID, so no client could verify the answer. |
| What ties a refusal to its batch? | 16 bytes of the batch ID | Anyone can copy a nonce into a batch with an unknown key, and have that refused. |
| Whom do the activation and a declaration refuse? | Operations with keys | They change nothing about what the ledger remembers of IDs. Refusing those too would make every sender of a chosen ID read the declaration. A sender opts in by repeating its ID as a key. |
| Is a binding to a cancel permanent? | Only if a cancel carries it, at one unit of the `cancels` quota per key | Otherwise transfers that hit one cancelled key add permanent records without any quota. |
| A hold that outlives the retention | Its keys are in the records while it is open | With the ID alone, a 30-day hold could be opened again under a new `UETR` on day 8. |

A trap: the quota recognizes a batch of cancels by "cancel units = operations". With a unit per key, one keyed cancel and
one transfer would have passed as two cancels. A cancel's keys therefore count as operations too.

## What the model found

`ledgermodel` states the rules a second time on plain maps. Its first run with both batch versions found that a cancel of
version 2 withdrew other members' groups with its ID, forever. Such a cancel writes no time limits, and protocol 4 reads a
cancel without limits as one from protocol 3.

## Limits

Arbitrary IDs, bounded state and no false refusal cannot all hold, since the state would have to tell every set of used IDs
from every other. So a false checked-through time, or a batch of version 1, still pays a forgotten chosen ID again. An approval
states no checked-through time either: the ledger only checks that another payer's leg was created within the retention.

## Two gaps that the second client showed

Porting the rules to TypeScript raised two questions that the model had not asked, since it checks results and not uses.

- A generated ID that is dated ahead could not be cancelled. Its own time was refused as `created_in_future`, and the present
  time as `id_time_mismatch`. A cancel may now be earlier than its ID. That is safe, because the ledger remembers the later
  operation for as long as the cancel can execute.
- A bound identifier had a record but no state, so its lookup failed with an internal error. It is now `duplicate`, which
  claims nothing about payment: a receipt cannot show which of its keys were unused, so a faulty validator can choose among several.

## Cost

`BenchmarkTransfers -ids 200000 -keys N`, three alternating runs on four cores of a machine with a load of 45. One batch per transfer.

| Keys | Execution per transfer | Background work |
|---|---|---|
| 0 | 3.7 to 4.2 µs | 0.8 to 0.9 µs |
| 1 | 8.3 to 8.8 µs | 1.1 to 1.2 µs |
| 2 | 9.5 to 10.8 µs | 1.3 to 1.7 µs |

The first key costs the most, since such a transfer leaves the short path of `transfers.go`, and its key is hashed twice and looked
up in `cancelLog` in series. Preparing the keys with the batch, like the IDs, would remove most of that.

A wrong guess: a key was first charged like a precondition's second ID, 512 more of load. The default quota then held an import
of 100,000 rows to 14,000 a second. An unused key reads no disk, so it now costs the 128 of its record.
