# The state of a reference

## Problem

In release 0.4.0, fourteen reproduced bugs were false or missing final answers. The importer, the pacs.002 writer and the
import's exit status each decided finality from strings, and a new outcome was final by default. `status`, `cancel` and
messages believed the ledger, which forgets payments and never forgets cancels.

## Decision

1. **`Status.GetState` lists what is final.** Exit statuses of imports, HTTP statuses and ISO 20022 codes derive from it.
2. **Every reader uses `findSent`**, which follows uses and bindings as an import does: `find`, the gateway's search,
   pacs.028, the check of a message's ID, and the commands.
3. **The commands ask the ledger first.** Its receipt of a payment is a proof, and needs no index. Any other answer for a
   chosen ID is checked against the index, unless the ledger still has every identifier of the firm.
4. **A failure has a record** that keeps the payment from paying under any later declaration.
5. **A cancel names no identifier that has paid**, unless the ledger will answer from that payment.

## Options that lost

| Option | Why |
|---|---|
| Bind a forgotten payment's new identifier by a link key alone | The ledger would never say `cancelled`, but a program could then pay that identifier outright |
| `status` always reads the index | A firm that never imports would build one for its first lookup, and `status` would fail in a stall |
| `status` prints `settled` from the index for a forgotten ID | `find` does that. `pruned` is true and not final, and scripts rely on it |
| A failed search always hides the ledger's answer | A rejection and a cancel without keys are true of their ID, and are served in a stall. Only a cancel that may be a binding is withheld |

## The check

`test/simulation/backofficemodel` now also queries each reader, on machines that lack keys, starts indexes at snapshots,
withdraws, and sends legs of cancelled groups. On the code of release 0.4.0, 89 of 150 seeds failed, in five ways: `ACSC`
for a message that was never sent (27), a conflict for a paid payment (27), a payment after `cancelled` (25), a cancel of
a paid identifier (8), and a payment after a final failure (2). After the fixes, about 3,000 seeds found four more faults: a
binding that judged the retention by an old view, a withdrawal by an index that lacks blocks,
a CSV `id` that equals a repeatable `TxId`, and readers that ignored the hashed `TxId` of an earlier release's public payment.
Its first checks were too strict in one way: an ID that was cancelled stays so, although a payment later has it as a `TxId`
that may repeat.

## Limits

- An SDK has no index. It recognizes a link key in the cancel that has bound an identifier to a forgotten payment, and says
  `duplicate`. Other clients [get a refusal](../../bugs/payments/receipt-of-a-linked-identifier.md).
- A final answer can become `possible_duplicate` or `pending` on a machine that lacks blocks or keys, or after a stricter
  declaration. It never becomes another final state.
- The SDKs and the importer still compare payments separately. The SDKs ask whether a retry is the same operation, and
  the importer whether a new export is the same payment.
