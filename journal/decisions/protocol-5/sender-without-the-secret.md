# A sender without the firm's secret

## Problem

An import consumes a `TxId` as a blinded key, and a plain transfer with that text as its ID carries the same key as its [alias](chosen-ids-and-keys.md). A clerk's machine
that holds only a payment key cannot derive the alias, so its `transfer --id T1` paid beside an imported `{UETR, T1}`. A test on real processes showed it without any race.
[private-txid.md](../../bugs/payments/private-txid.md) proves that no comparison can help: whoever can test `T1` without the secret can also guess it. So the payment must be refused unseen.

## Options

| Option | Result |
|---|---|
| The SDKs and commands refuse a chosen ID without the secret | Breaks every firm that never imports and keeps its encryption key off the clerks' machines. An offline `--sign-only` and a program that encodes batches itself escape it |
| The importer declares that the firm imports, before its first file | One more transaction and a new search, from a key that may be restricted or offline (`--prepare`) |
| The ledger refuses once it has seen a derived key | Closes the order "import, then transfer". The reverse order still pays twice at the firm's first import, if the transfer commits between the import's search and its block |
| **The same, and it records the time of the last payment without an alias** | Chosen. The first import is refused if its search precedes that time |

The refused import already ends such payments. Otherwise a machine that pays continuously would refuse every attempt. The record changes at most once per block and
firm, and never after the first import. An alias does not count as a derived key, so a firm that never imports notices nothing. The refusal follows the lookup, so the retry of an earlier
payment still gets its result.

## What reading the rule found

Two more orders paid twice with an alias. An import under `may-repeat` has no key for its `TxId`, which a later `unique` makes an identifier. And a new blinding key changes every alias.
Both restart the ledger's memory of keys, so an ID that needs an alias is now held to that start, but only for a firm that has imported: publishing an encryption key also changes
the declaration, and would otherwise stop every program without an `IDHistory`. A declaration counts as an import, since the imports before it may have had no derived key.
The activation counts for every firm, because the ledger does not know who imported under protocol 4. That refuses only a sender that has searched no history, which the horizon refuses on a chain older than the retention anyway.

## Limits

A batch of version 1 cannot carry an alias, and release 0.3.0 documents it as valid, so the ledger cannot refuse its chosen IDs without breaking those programs. Recording their time, as above, would
refuse every import of a firm that runs one continuously. The importer's index finds such a payment once it has committed. The ledger also cannot tell a false alias or time from a true one.

## Tests

`internal/ledger/alias_requirement_test.go`, and both models. In `test/simulation/backofficemodel` a program pays, cancels or sends as a leg the references of imports, with and without the secret, at once or
some steps later. It searches no index, and states the time at which the reference was drawn.
