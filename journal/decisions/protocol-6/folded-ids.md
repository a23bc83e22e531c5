# Folded IDs

## Problem

The firm's index [relates the spellings of a reference](../clients/spellings-of-a-reference.md). A search cannot decide a race, a gateway's index can lag, and
a program has no index, so [two spellings paid twice](../../bugs/payments/concurrent-spellings-pay-twice.md). The ledger must see one identifier. But a
digest must not change, and the SDKs of 0.4.0 must decode every block: there is no room for a second alias or a fifth match index.

## Options

| Option | Verdict |
|---|---|
| A read barrier before each search | It ends only the lag, and adds a round trip to a quorum |
| The folded ID as the alias, or as a key | The alias is taken by the blinded ID. A key changes the digest of a retry. Neither helps 0.4.0's SDKs or the raw API |
| Store each record under its folded ID | Records of protocol 5 need a second lookup, cancels forever, and two spellings that 0.4.0 has both paid would share a record |
| **The ledger derives the folded ID, and consumes it like a key** | Chosen. No encoding changes, and a UUID in lower case or a generated ID has no further record |

A match has index 0, that of the ID. An ID that has executed answers first, so a retry keeps its result even if protocol 5 has paid both spellings.

## Long IDs

Statements show a long ID without its hyphens. That relation is not transitive: `...-eu-1-23` and `...-eu-12-3` are distinct payments, and each excludes
`...eu123`. So this binding is **shared**: it excludes every identifier except the shown form of another long ID.

| First guess | What was wrong |
|---|---|
| A lookup finds a shared binding | The commands' search would refuse the second long ID, and `return` would select either payment. Lookups ignore it |
| Only a success is bound | The table of pairs found a rejected ID that an SDK then paid without hyphens. A failure is bound too, unless that would replace a success |

A shared binding lasts for the ID retention, also for a cancel or a long hold. A batch with one takes the ledger's general path.

## Blinded references

A `TxId` beside a `UETR`, and a program's reference key, reach the ledger only as a blinded key. If the ledger could compare that with a plain ID, every member
could [confirm a guess](../../bugs/payments/private-txid.md). So the other payment has to carry the blinded key too.

| Payment | It also consumes, if a key is free |
|---|---|
| An import whose `TxId` has the digits of a UUID of version 4 or 7 | That UUID, in public |
| An import with a `TxId` of 32 digits in another case, or with any other UUID than a `UETR` as its ID | The blinded digits in lower case |
| A command's or a program's UUID with hyphens | Nothing. It may have no alias, a key would change its digest, and it needs no secret |

The last row is the main job, so only the side with the digits can move, and it cannot stay secret. A random UUID says nothing about a customer, and is public as a
`UETR` or an ID anyway. A double payment is the greater harm.

| Option | Verdict |
|---|---|
| Every `UETR` also takes its blinded digits | It doubles the records of the most common import, and does nothing for programs |
| The same, once the index has such a `TxId` | Built in 0e00db9c, and removed. The firm's first such `TxId` lost a race, programs paid again, and those imports took 65% longer |
| Publish any 32 digits | They can be an account number or a hash of one |
| A key that states the UUID's index key, which hides the text | A member could consume another's IDs |
| **Publish only a UUID of version 4 or 7, with its variant and a letter** | Chosen. No decimal number and no encoded text qualifies. One in 32 hashes of 128 bits does, and a guess at its input can then be confirmed |
| `DeriveReferenceKey` returns the UUID too | It returns one key. A program on 0.4.0 derives the blinded digits, so the same spelling would pay twice during an upgrade. It returns the UUID only if that is used and the digits are not |

So a program's key from the digits still misses a later UUID (`TestKnownIssueReferenceKeyOfDigitsMissesALaterUUID`). The table of pairs found one more order: the cancel that
binds a new `TxId` to a used `UETR` had no room for the UUID. A link now names that `UETR` by its ID.

The alias of an import's folded ID stays. The ledger counts it once, and it protects a chain that still runs protocol 5.

## Costs

Commits 157b681e and 0e00db9c ran alternately on an otherwise idle 32-core machine. Each import had 200,000 CSV rows and a new devnet of four validators
with the default quotas. The load quota bounds such an import, so its time follows the charge for the further record. Times are in seconds.

| IDs | Before | After | Further record |
|---|---|---|---|
| Text | 5.05, 4.70, 4.78 | 4.83, 4.66, 4.81 | None |
| `UETR`s | 3.91, 3.39, 3.54 | 4.11, 3.47, 3.80 | None |
| 32 digits | 8.47, 8.58 | 8.79, 8.23 | None, since the alias had it |
| 36 characters with a hyphen | 6.47, 5.52, 5.49 | 7.84, 7.54, 7.80 | The shared binding |
| `UETR`s, after a blinded `TxId` of 32 digits | 4.56, 3.39, 3.55 | 6.01, 5.81, 6.05 | The blinded digits, since removed |

On each commit, one file of random 32 digits had a row that the import refused, so that run has no time. A program's ID of 32 digits also has a further record,
which was not measured.

`BenchmarkSinglePaymentRequests` gave 16,869, 17,975 and 18,111 requests/s before, and 17,848, 18,312 and 17,654 after. `BenchmarkFullBlocks`, whose IDs
are UUIDs in lower case, took a median of 2,454 ns for each transfer before (2,132 to 2,711 in eight runs) and 2,589 after (2,280 to 3,288). In the slow runs
the stages that did not change were slow too.
