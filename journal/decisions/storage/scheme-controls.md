# Suspension, the directory and keys for one account

## Problem

A trial as a scheme's operator and as a treasurer found that an insolvent member kept paying until 81 firms had signed its removal, that each firm kept a private file of all BICs, that a sponsored party's key
could spend its sponsor's reserve, and that an issuer could not see the supply.

## Changes, not operations

| Option | Result |
|---|---|
| The operator is a member, and a suspension is an operation with approvals | Approvals know only "one or two keys", and one of its payment keys could replace the others |
| **The operator is a third kind of author of a governance change** | Chosen. Offline signatures, replay records, expiry and `governance check` exist already, and any member can submit it |

A transfer's short path resolves its accounts once per set of rules, and is off for the rest of a block that changes them. So the test for a suspension is two lookups in an empty map on arrival, and nothing in the
serial part. A lapse must change the rules too, or the short path would never return; it happens at the start of a block.

`BenchmarkTransfers` of `internal/ledger`, in ns per transfer, in alternating runs on a quiet 32-core AMD EPYC:

| Comparison | Without | With |
|---|---|---|
| The commit that added the controls, d3a1c7fa, with none in use | 3,406, 2,984, 3,373 | 3,341, 2,956, 3,329 |
| `-controls`: one suspension, and a limited second key for each of 120 firms | 3,136, 3,172, 3,725 | 3,334, 3,326, 3,949 |

Unused controls cost nothing. Used ones cost about 0.2 µs, or 5 to 6%, with one batch for each transfer. The maps are then not empty, which is the likely cause; no profile was taken.

## The 72 hours

"Lapses after 72 hours" means nothing if the operator can renew. A ban on a new suspension for some days after any end would disarm it after a false alarm. The ledger therefore sums the time for which the operator
has had a member suspended, and restarts the sum after a vote or a week.

## Holds

| Option | Result |
|---|---|
| The suspension releases them | An index and `watch` derive a hold's end from its answer or its expiry time. They would show it as open, and a statement would be wrong |
| The payer may release any affected hold | A firm could suspend itself, release its holds and resume, so no hold would bind |
| **The payer may release a hold whose payee cannot receive** | Chosen. It is an ordinary `reject` in a block, so every feed has it |

A payer that suspends its own debits still keeps its payees from accepting. That is needed after the theft of a key, and it is public.
It also [let a payer revoke a hold](../../bugs/payments/payer-revokes-open-hold.md), so protocol 6 ends it.

## The directory

An operator that could reassign a code could redirect payments, although it "moves no money". It only assigns free codes, and no branch of another member's BIC. The ledger accepts only the normalized form, since
`PAYRDEFFXXX` and `PAYRDEFF` are one agent to the importer. Returns do not use the directory: they take their accounts from the original, and a partial directory would refuse files that work today.

## Older clients

A client of release 0.3.0 decodes every record in the members' range, and fails on an unknown role. One member's key with a new role would so have stopped every older client's private memos. A key's accounts therefore have
their own action, and all new records lie under `scheme/`, which one call proves.

A limit of `100` still means minor units, as documented. A decimal limit must have all decimals of its currency, so `100.0` is an error.

## Messages

A firm could not recall a payment or request one, since every operation with details moved money.

| Option | Result |
|---|---|
| A kind for each ISO 20022 message | The ledger cannot read encrypted details, so it could enforce nothing about them |
| One kind, addressed to a member | The index, the history segments, the cursors and keys limited to accounts all go by account, and each would need a second path |
| **One kind between two accounts** | Chosen. It is an entry of amount 0, so all of those work unchanged, and its rule is the first four checks of a transfer |

The feed hands the sender's document to the recipient's hub, where a forged camt.054 would look like a credit. The feed therefore writes only four families, whatever the details say, and none of them books anything.

A [return after the ID retention](../clients/late-returns.md) needs no ledger rule.
