# Spellings of a reference

## Problem

Independent tests, by models, paid one order twice by writing its ID in two ways: padded with spaces, as a UUID in upper and lower case, and
without hyphens, which is how our own feed prints a version 7 UUID. The importer, the Go SDK and the TypeScript client each had their own
function from a text to a key, and the three disagreed on UUIDs.

## Options

| Option | Result |
|---|---|
| Normalize every ID before it is signed | A retry across the upgrade would have other identifiers, and pay again |
| Refuse padded IDs and unusual UUIDs | It stops valid programs, and what 0.4.0 has paid in such a spelling would still not block the plain one |
| Look up each common spelling in the index | Four more lookups for every `UETR`, where two take a quarter of a gateway request's time. It misses mixed case and most paddings |
| **Keep each spelling's identifiers, and list unusual spellings under their folded form** | Chosen |

## Design

- `reference.DeriveKey` is the one function from a text to the key that an SDK consumes. `chain/testdata/reference_keys.json` holds its vectors.
- The index lists a use under a folded key only if its text is not folded already. A firm without such uses makes no further lookup. An index of
  0.4.0 gets these keys in one pass over its uses, before its first search.
- A match by folding is never the same payment: it is a `possible_duplicate`.
- An SDK searches no index, so an import also consumes the folded form of its ID, as the alias, and the `TxId` that is printed for a UUID, as a second key.
- Any other long ID matches its printed `TxId` only in a search. At first it consumed that too, and an independent test, by a model, found that
  `...-eu-1-23` then blocked `...-eu-12-3` (`distinct-long-ids-collide`). The cost is that an SDK can pay such a `TxId` again, as with 0.4.0, and one
  more lookup for a text without hyphens if the firm has unusual spellings. Test: `TestLongIDsThatDifferOnlyInTheirHyphensAreDistinctPayments`.
- A `TxId` in the generated form becomes the payment's ID, with its time. A generated ID has no alias, so nothing else could exclude it. Refusing such a
  `TxId` would stop every firm that forwards a received payment.

## Costs

A search for a UUID makes one more lookup, and two more if the firm has unusual spellings. An import whose ID is a UUID of another version than 4, or
has 32 digits, consumes one more record on the ledger; without it a program could pay the other form. At first the lookups made an import 25 to 55% slower,
since one goroutine made them all. They now run on every core.

Two validators and the command shared four cores of a busy machine. Release 0.4.0 and this one alternately imported files of 40,000 CSV rows, and each run
also indexed the two files before it. The times are in seconds.

| IDs | 0.4.0 | Now |
|---|---|---|
| Text | 0.94, 0.92, 1.05 | 0.90, 0.83, 1.14 |
| UUID of version 4 | 1.21, 1.21, 1.14 | 1.38, 1.16, 1.29 |
| UUID of version 7 | 1.24, 1.20, 1.28 | 1.35, 1.56, 1.42 |
| 32 digits | 1.02, 1.21, 1.12 | 1.28, 1.33, 1.45 |

`BenchmarkSinglePaymentRequests`, the gateway's path with text IDs, gave 19,768, 19,572 and 19,020 requests/s before, and 19,553, 19,012 and 19,208 after.

## The table of pairs

`test/e2e/pairs` sends one payment twice. With the commands and the gateway of 0.4.0, 117 of 300 sampled pairs failed, and 35 of them paid twice.
After the listed bugs were fixed, its samples found four more that paid twice or paid a withdrawn payment:

- A cancel names a `TxId` only by its blinded key, which the index cannot fold. A search for a UUID now also reads the blinded key of its 32 digits.
- The cancel of `prepared withdraw` lacked the alias of its payment.
- Under `unique-per-date`, a withdrawn `TxId` has only a dated key. A chosen ID is now also looked up under the current dates.
- A `TxId` that was withdrawn before that declaration was paid after it.

## What stays open

An SDK searches no index, so only the ledger can stop its payment, and an operation has one alias.

| Pair | Tried or examined | Why not |
|---|---|---|
| A UUID with and without hyphens, unless an import had it as its ID | The folded UUID as the alias | That alias no longer meets the blinded `TxId` of any import |
| | The folded UUID as a key | Keys are in the digest, so a retry across the upgrade is a `conflict` on the raw API, and a group's withdrawal ID changes. A `TxId` of 32 digits may be private |
| A chosen ID and a dated `TxId` | The dated key of the creation date as the alias | It no longer meets a reference key or an import from before the declaration, and misses any other settlement date |
| | An import also takes the undated key while that is free | Two dates of one `TxId` then collide if they are sent at once, and the key expires between two dates |
| | An import also writes a [shared binding](../protocol-6/folded-ids.md#long-ids) of the undated key | It needs a new form of key, which shows other members that two dates have one `TxId`. A firm declares that its `TxId`s repeat because they are counters, and its programs' equal counters, which pay today, would stop |
| A blinded key whose secret is lost | Refuse every payment with the terms of one whose keys are opaque | No record says that a secret is missing, so it would refuse each month's rent after any declaration. Protocol 6 [has that record](../../bugs/payments/reference-key-lost-with-its-secret.md) |

Two requests that overlap meet only on the ledger too. Protocol 6 closes most of the first row, and those races, by
[folding each ID](../protocol-6/folded-ids.md).

A second alias would close the first two rows. It needs a new match index in the results, which the SDKs of 0.4.0 cannot read.
