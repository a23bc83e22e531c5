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
- An SDK searches no index, so an import also consumes the folded form of its ID, as the alias, and the `TxId` that is printed for it, as a second key.
- A `TxId` in the generated form becomes the payment's ID, with its time. A generated ID has no alias, so nothing else could exclude it. Refusing such a
  `TxId` would stop every firm that forwards a received payment.

## Costs

A payment with a UUID of another version than 4 has one more key, and so one more record on the ledger.

## Limits

A `TxId` of 32 digits beside a `UETR` may be private, so its folded form is not published. The ledger therefore does not match a UUID without hyphens
against one with hyphens, unless an import had it as its ID. Imports, the gateway and the commands do, by their search.
