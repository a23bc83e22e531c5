# Chosen IDs and the keys of imports

## Problem

An import of `{UETR, TxId X}` consumes the `UETR` and a blinded key of `X`. To the ledger the plain ID `X` stays unused. A test on real processes, by a model,
showed three wrong answers without any race: `transfer --id X` paid again, `cancel X` said `cancelled`, and `status X` repeated that. The same held for the `UETR`
in upper case, and for a `TxId` from before protocol 5. The commands' index check found these uses, and dropped them because their IDs differed.

## Options

| Option | Result |
|---|---|
| Every chosen ID carries its blinded key, in the commands and the SDKs | It closes the race too, but keys are in the digest. A retry from a machine without the secret, from another SDK, or across the activation or a new blinding key would be a final `conflict` for a paid payment, which invites a new ID. A forgotten key needs the index anyway. Not built |
| A cancel of the key before each transfer | Proven by the ledger, but it doubles the latency and keeps one record per payment forever. An import in between would report `cancelled` for a payment that then settles. Not built |
| Always search the index | One source, but on a new chain the first payment would wait for an index, and none could be sent in a stall |
| **Ask the ledger for the keys, and the index where the ledger may lack them** | Chosen. The index is opened once the chain forgets, after a declaration, and on a chain that began before protocol 5. |

One rule covers both sources: refuse if the ID's first use, or a paid one, has it only as a reference. "Any use" would be wrong, since an import that meets
`transfer --id X` binds the key of `X` afterwards, and the transfer's retry must still get its receipt. The commands do not follow bindings to an outcome. They name the
operation and exit with 3, also if it was rejected.

A cancel does carry the key. The ledger answers a cancel by its ID whatever its content, so the objection above does not apply, and a cancel is sent exactly when a
payment may be pending. It gets the key only if no use was found, so that its checked-through time is true.

Programs get `DeriveReferenceKey`. It is not the default, for the reason in the first row: the program must store the key with its operation.

On four validators on loopback, on a busy machine and a new chain, the median of 30 commands was 61 ms for a transfer with a generated ID, 71 ms with a chosen
one, and 70 ms for a cancel. The search of 120 firms' IDs for a group, described below, was not measured.

## Limits

A transfer with the plain ID `X` still pays beside an import of `{UETR, X}` if a program sends it without the key, if its machine lacks the firm's secret, or if the
import commits during the check, whose read may be 10 s old. [private-txid.md](private-txid.md) proves the first two: whoever can test `X` without the secret can guess it.
`--sign-only` checks only if it reaches a validator or needs the index.

## A cancel that also describes a group

A payee's `cancel trade-17` cancels its own unused ID, and said so with status 0 although another firm's group `trade-17` had paid it.

| Answer | Consequence |
|---|---|
| Status 0 and a line about the scope | A script takes the group for stopped |
| The group's outcome and status 4 | The ambiguity of protocol 4: the firm takes its own cancelled payment for settled |
| **`cancelled`, the group as `settled_group`, and status 3** | Chosen. Neither reading leads to a payment or a booking. |

After the cancel, the command asks for that ID under each firm's name, for at most 3 s. The ledger's memory suffices, since it refuses an older cancel. A `--created-at` other than the group's removes the
ambiguity, and gives status 0. A group that is pending, or that an issuer has submitted, is not found; only `withdraw` is definite.

## The exit status of `status`

`status` exits with 4 for a rejected payment. For the firm's own cancelled ID it exits with 0, as `cancel` does and as release 0.3.0 documented, and for another
firm's with 4. The cost: 0 does not mean paid, which was already so for `hold_open`.

## A prototype: the commands add the key

The search loses 10 of 10 races between `transfer --id X` and an import of that `TxId`, and misses a leg that was approved before the import. Commit 18d2ac6f gives a chosen `--id`
its reference key, so that the ledger decides, and makes the Go client resolve a retry that differs only in its keys. The next commit removes it, for two reasons. A retry
of such a payment from TypeScript or an offline `--sign-only` becomes a `conflict` although it has settled. And the Go client ignores all keys in that comparison, where it
should ignore only the ID's own reference key.
