# The firm's index lists uses, and is migrated in a copy

## Problem

The importer on idempotency keys ([its design](importer-on-keys.md)) sends a payment only if none of its identifiers has a use. The ledger
forgets uses after `id_retention`, so the index must have them all. Release 0.3.0's index could not answer that:

- It listed a `TxId` only together with the amount, so a corrected amount was never compared.
- It had five kinds of lookup keys for sent payments, and no cancel, duplicate, idempotency key or reason of a rejection.
- Its lookups changed shared caches, so they could not run beside an update.

## Design

A **use** is one of the firm's operations or legs that a block answered other than by a refusal. It is listed under its ID, its keys as the
operation states them, and every plaintext reference that any declaration can select. So the index needs neither the declaration nor the
blinding secret, and a change of either rewrites nothing. The record of a booked use refers to its entry. Any other holds the entry that it
would have made, with the plaintext, so that a lost key does not hide it later.

`history.Lookups` has the methods that find single payments, under one mutex that no read from a validator holds. They return values and no
B-tree cursor, so another store can replace the tree behind them.

| Option | Result |
|---|---|
| Skip a repeat whose keys all have a use | Rejected. A declaration voids earlier link keys, so a repeated cancel after it is a first use. Only an unchanged retry of a success is skipped. |
| Read a use's creation time and keys from the block's proof | Kept for migrated entries only. It decodes a whole block per lookup. |
| List the legs of another firm's rejected group | Rejected. The ledger consumes only the submitter's legs. |

## Payments that hide their `TxId`

Before protocol 5, `import --public-memo` sent a transaction with its `UETR` as the ID and no details. `FindHiddenUses` finds it by:

1. The hash of the `TxId` in its precondition (protocols 3 and 4), or in the memo of a copy.
2. The import journal. Its records are copied unchanged and followed at lookup time. Converting them to links at once looked simpler, but
   depends on whether the index has read the payment's block yet.
3. Its accounts and amount, within six days, as in release 0.3.0.

The third is a limit. Under protocols 1 and 2, without the journal, nothing has recorded the `TxId`. Without the six days, one old rent would
make every later rent of that amount a `possible_duplicate`, and no new identifier would help. So such a payment is paid again if it returns
without its `UETR`, and later or with another amount:
`TestKnownIssuePublicPaymentFromBeforeProtocolV3IsNotFoundByItsTransactionIDWithoutTheJournal`. Nothing has recorded the `EndToEndId` of any
public payment either, which matters only to a firm that declares it unique.

## Migration

Imports need release 0.3.0 until the activation, and that release must keep its index.

| Option | Result |
|---|---|
| Convert in place, and keep the old file under another name | Rejected. One `statement` with the new binary would break the next import with the old one. |
| Keep the new format under another name for ever | Rejected. A backup script that copies `FIRM.index` would copy a stale file. |
| Write `FIRM.index.new`, and rename it once it has a block of protocol 5 | **Built.** |

The copy is written as `FIRM.index.partial` under the old file's lock, and renamed when it is complete. If the old file gets ahead of the copy,
the copy is written again, since the blocks between them may be pruned. That is slow for a firm that alternates between the releases, and
loses nothing.

`RestoreUses` then reads the indexed blocks that a validator still has. Reading only the blocks with failed payments would be far less, but
misses a cancel of a `TxId`, which a payment with a blinded key no longer meets in the ledger.

## Measurements

Four validators and the commands shared four cores of a busy machine. The index had 100,000 sent pacs.008 transactions, each with a `UETR`, a
`TxId` and an `EndToEndId`.

| | 0.3.0 | Now |
|---|---|---|
| A new index, three alternate runs | 2.07, 2.09, 2.08 s | 2.50, 2.79, 2.71 s |
| Its size | 105 MB | 116 MB |
| The migration, three runs | | 2.20, 2.18, 2.12 s; 99 MB, and 20 MB more with the journal |
| `RestoreUses`, two runs | | 1.2 and 3.5 s |

Indexing costs a third more, presumably for one more record and the hashed `EndToEndId` of each payment. It was not profiled.
