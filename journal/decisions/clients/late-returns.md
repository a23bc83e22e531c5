# Returns after the ID retention

## Problem

The ledger bounds the returns of a payment only while it has the payment's record, which is 7 days. SEPA allows a recall for ten working days, and Pix
a refund for ninety. The import refused such a pacs.004 and advised a new payment, which nothing bounded or linked to its original. Protocol 5 was final.

## Options

| Option | Result |
|---|---|
| A retention of 90 days | About 35 TB for each validator, derived from the sizing guide |
| A transfer, with the sum checked in the payee's index | Two machines each see the whole remainder, and both spend it |
| The same, with one idempotency key for each original | Safe, but a partial return or one failure would use up the only attempt |
| **The same, with a key for each original and attempt** | Chosen |

## Why it is safe

An import takes the first sequence key of the original that its index has no use of, and subtracts what the earlier keys and the ledger's own returns have paid or hold.
The ledger executes one operation for each key, and the checked-through time makes it remember every key that the index may lack. So attempt n executes only if its sender knew the
outcomes of all earlier ones.

- **The keys are public**, such as `late-120-5-0-0`, so every member can link the two payments, as for any return. The first version blinded them like a `TxId`. A machine that lacked the firm's
  earlier blinding key then found no earlier attempt, and could exceed the original.
- **The two kinds of return never overlap.** A late one waits until the index has a block whose retention cutoff is past the original. The first version estimated that cutoff from the longest
  retention that the chain had had. That was safe, but after a vote on the retention, neither kind was possible for days.
- **An `RtrId` is required.** Without one, the ID follows from the selected original. A repeat on a machine whose index lacks that old original could select a later payment with the same `TxId`, and return that too.
- **One for each original in a file.** With keys n and n+1 in flight, another machine could win n with a larger amount, and n+1 would still execute.
- **The keys are read before the return's own identifiers.** In the other order, a gateway's index could gain the return in between. Its retry would then take the next key, which the ledger binds and the index does not record.
- **A file from before protocol 5 is refused**, since release 0.3.0 may have advised its user to pay it back by hand.

## Costs

The loser of a race has its `RtrId` bound to the winner, so it is a `possible_duplicate` and needs a new one. The payer sees a transfer with the elements of a pacs.004, which are only the payee's
statement. `wickerline return` and the SDKs have no index, and still end at the retention.

The index lists each return under its original's references, which `find` had lacked too.
