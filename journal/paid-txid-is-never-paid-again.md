# A paid `TxId` is never paid again

## Problem

Release 0.3.0 decided from time and content whether two payments with one `TxId` were one payment. A paid pacs.008
transaction that came back with a new `UETR` and a corrected remittance text was paid again at once, with default settings and no
fault. So was an unchanged one after six days. No comparison can be right: a new export and the next payment of a weekly series can be
the same bytes. The missing fact is whether the firm reuses its `TxId`s.

## Options

| Option | Result |
|---|---|
| Widen the windows of `Identity.CompareWith` | Rejected. Each window has a counterexample, and its lookup includes the amount, so a corrected amount is never compared. |
| Never pay a paid `TxId` again, without a setting | Rejected. A firm whose counter restarts daily could import only one file. |
| The firm states the scope of its `TxId`s, and the index enforces it | **Built.** |
| The scope is ledger state, and the ledger enforces it by idempotency keys | The intended end state, not built. The ledger executes keys and declarations, but the API has no proven read of a declaration. See below. |

## What is built

`txid_scope` in the profile maps to `chain.IdentifierRules`, and defaults to `always`. The index has two more keys for each sent
payment with a `TxId`: the `TxId` alone and with its settlement date, both without the amount. An older index gains them from its entries at its
first import. `findTransactionIDUse` reads only the index, so no validator's answer affects it. A payment with such a use is never sent or
prepared, and `prepared submit` refuses it. It keeps any result of its own, and is otherwise `possible_duplicate`.

A failed payment or a released hold does not reserve its `TxId`, so a retry under a new `UETR` works as before.

The same change closes a second double payment. The importer dropped the index's record of a payment with a public memo if the journal had it
too, and a validator's unproven "this ID is unused" then decided alone. Such a denial of a verified block now makes the file invalid.

The importer's older tests, the model among them, run with `TxIDMayRepeat`, which is the behaviour that they were written for. The model
does not yet cover the other two scopes; `TestRandomImportsPayEachTransactionIDOnce` covers sequential imports under the default.

The cost of the lookup is below the noise of a busy machine. A second file of 10,000 transactions, imported against the in-process test
network on four cores, took 1.96, 1.53 and 2.14 s with it, and 1.98, 1.92 and 1.52 s without, in alternate runs. Both wrote the new index keys,
whose cost is not measured.

## What remains

- Two machines that import at once can both pay one `TxId` under two IDs with two amounts, since a precondition includes the amount:
  `TestKnownIssueConcurrentImportsPayOneTransactionIDWithTwoAmounts`.
- Nothing makes two machines' profiles agree.
- A payment with a public memo and a `UETR` is found only with its amount, and not under `settlement-date`, since its block has no date.
- Nothing is deleted yet: the journal, copies, preconditions, time offsets and windows all stay.

## Design of the importer on idempotency keys

This comes from reading the code. None of it has been run.

1. **The index is the only source of earlier uses.** It lists each of the firm's operations, legs, cancels and duplicates under its ID, its
   keys, and every reference that any declaration could select, with its result and creation time. An `EndToEndId` gets a prefix there, so that
   an undeclared one never matches a `TxId`. `FindConsumedIDs` is not needed.
2. **A payment without a use is sent** with its declared identifiers as keys (at least one, so that a new declaration refuses it), and the index's time as its
   checked-through time. After a repeat, conflict or duplicate, the importer brings the index to that block and resolves the payment again.
3. **A payment with a use is never sent**, since the ledger may have forgotten that use. Its new identifiers must still be bound: after `{TxId}` is
   paid and `{UETR, TxId}` is reported as settled, `{UETR}` must not pay. A cancel with the keys binds them, and cannot move money. Sending the
   payment with an early checked-through time looked simpler, but pays if the original carried no key.
4. **Only an identifier's first use binds it**, and a binding leads only to earlier uses. Otherwise a later duplicate could link a failed payment
   to a paid one, and turn a final `conflict` into `possible_duplicate`.
5. **Equal content needs a common `UETR`, settlement date or creation time** to give the original's result. Otherwise next month's rent with a reused ID is reported as settled.
6. **A payment created before the last declaration** also looks for cancels and public payments under its undeclared references, since those have no plaintext to index.
7. **A group gets a generated ID.** Its legs' identifiers make it idempotent, which removes the eight derived group IDs.
8. **An original is selected by a predicate on each received payment**, never by ranking. A later payment can then only add a candidate, which refuses the file, so `displaced.go` goes.
9. **An old prepared operation** whose digest lacks a required key is prepared again. Old journals give the index only their links from a `TxId` to a `UETR`.
10. **One `Importer` serves concurrent requests**: a cached view of the declaration and the accounts, a lock around the index, and a spool that stays in memory for small requests.
