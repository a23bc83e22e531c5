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
| **Ask the ledger for the keys, and the index where the ledger may lack them** | Chosen first, and kept beside the [alias](#the-id-alias). The index is opened once the chain forgets, after a declaration, and on a chain that began before protocol 5. |

One rule covers both sources: refuse if the ID's first use, or a paid one, has it only as a reference. "Any use" would be wrong, since an import that meets
`transfer --id X` binds the key of `X` afterwards, and the transfer's retry must still get its receipt. The commands do not follow bindings to an outcome. They name the
operation and exit with 3, also if it was rejected.

On four validators on loopback, on a busy machine and a new chain, the median of 30 commands was 61 ms for a transfer with a generated ID, 71 ms with a chosen
one, and 70 ms for a cancel. The search of 120 firms' IDs for a group, described below, was not measured.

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

## The ID alias

The search lost 10 of 10 races between `transfer --id X` and an import of that `TxId`, missed a leg that was approved before the import, and did nothing for programs.
Commit 18d2ac6f put the ID's reference key into `Keys`, so that the ledger decides. Keys are in the digest, so a retry from TypeScript or an offline `--sign-only` became
a `conflict` although the payment had settled. The next commit removed it.

The key says nothing about the payment that the ID does not, so it need not be in the digest. As an **alias** it is signed with the batch, like the checked-through time, and the
ledger looks it up, consumes and binds it like a key. An ID that has executed answers first, so a retry gets its result even if an import has bound the alias since.
The SDK adds the alias by default. That replaced the commands' rule for giving a cancel its keys.

| Question | Options | Choice |
|---|---|---|
| An alias under a replaced blinding key meets no import | Require a checked-through time after the last declaration, as for keys. That refuses every program without a history after one declaration, and on every upgraded chain. Or let the alias name its key | It has 4 bytes of the blinding key. The ledger refuses a mismatch with `stale_alias`, and the SDK reads the declaration and resends. So a client reads it once, and never polls |
| The stale check and a retry | Before or after the lookup of the ID | After. A settled group with an old leg must still get its result |
| Another payer's leg | In the batch, where the submitter could strip it or consume any key of that payer. In the approval, which needs a second signed message. In the group's payload | The payload. The approvals cover it, and the leg's own digest omits it. Like its encryption, it is fixed when the payer prepares the leg |
| The submitter's own leg that has none | Add it at submission | No. That changes the group's digest and so its withdrawal ID: a withdraw of the program's copy would say `cancelled` for a group that settles |
| A lookup of an alias returns a receipt that does not show it | Put the alias in the leaf, which changes version 1's receipts for a retry. Or derive it | The client derives it from the receipt's ID |
| The main job's random UUIDs | Blind them too: a second record and lookup per transfer | A UUID cannot be guessed. The importer now uses a `UETR` as its own key also beside a CSV `id`, and a lower-case UUID has no alias |

Two faults followed. A long-running client kept giving its legs a stale alias, since a leg's payer never sees the refusal; `EncryptDetails` now uses a declaration for at most 30 s.
And a test by a model found the first prototype's fault in the other direction: an import's keys are in its digest, so `transfer` with an imported row's ID and content got a final `conflict`.
Both SDKs now compare the rest if only one of the two has keys.

The commands' search stays for what the ledger cannot match: link keys, forgotten keys and those under an earlier blinding key.
