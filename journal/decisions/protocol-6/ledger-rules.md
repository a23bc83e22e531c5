# What protocol 6 changes in the ledger

## Problem

Independent tests of release 0.4.0, by models, found rules whose results were wrong and charges that omitted a cost. The results of protocol 5
are frozen. Programs on its SDKs must keep paying, so protocol 6 can have no new outcome, reason, header or epoch field.

## Where each fix is

A fix is in the implementation if that is complete. A rule that only refuses also applies under protocol 5, as a policy of pools and proposers
(`checkLaterRules`, `governance.CheckNewChange`), which a faulty proposer can ignore. The rest waits for the activation.

| Bug | Flag | Under protocol 5 |
|---|---|---|
| [Two results of a withdraw](../../bugs/consensus/withdraw-diverges-validators.md) | `HasOneWithdrawResult` | Either is valid; policy |
| [Changes stall the chain](../../bugs/consensus/own-changes-stall-chain.md) | `BoundsBlockChanges` | Implementation; policy |
| [Lookups of preconditions](../../bugs/consensus/preconditions-cause-uncounted-lookups.md) | `SkipsPreconditionLookups` | Policy |
| [Padded cancels](../../bugs/storage/cancels-bypass-volume-quota.md) | `ChargesStoredBytes` | Policy |
| [Changes outside the budget](../../bugs/storage/changes-bypass-disk-budget.md) | `ChargesStoredBytes` | Remains |
| [A withdraw at the quota](../../bugs/clients/withdraw-at-quota-blocks-cancels.md) | `ChargesStoredBytes` | It waits; the Go SDK's cancels pass |
| [The memory of holds](../../bugs/storage/holds-exceed-memory-bound.md) | `BoundsPayerHolds` | Policy |
| [The list of members](../../bugs/clients/key-roles-overflow-member-list.md) | `BoundsKeyLimits` | Policy |
| [Expired holds keep funds](../../bugs/payments/expired-hold-keeps-funds.md) | `FreesExpiredHolds` | Remains |
| [A payer revokes a hold](../../bugs/payments/payer-revokes-open-hold.md) | `BindsOpenHolds` | Remains |
| [An administrator's hold](../../bugs/payments/administrator-hold-never-settles.md) | `SettlesEstateHolds` | Policy |
| [The operator redirects payments](../../bugs/payments/operator-redirects-member-id.md) | `GuardsMemberIDs` | Policy |
| [A promotion lifts a suspension](../../bugs/operations/promotion-lifts-suspension.md) | `KeepsReadmittedSettings` | Policy; `governance check` |
| [A batch of version 1 pays twice](../../bugs/payments/version-1-batch-pays-twice.md) | `RefusesUnprotectedIDs` | Policy |
| [Two spellings pay](folded-ids.md), also [after a failure](../../bugs/payments/shown-form-changes-its-failure.md) | `FoldsIDs` | The index only |
| [Release 0.4.0 fails a paid spelling](../../bugs/payments/old-client-fails-paid-spelling.md) | `FoldsIDs` | Both spellings pay |
| [An ID and a dated `TxId` pay](shared-keys.md) | `FoldsIDs` | The index only |
| [A linked identifier reads `cancelled`](../../bugs/payments/receipt-of-a-linked-identifier.md) | `RefusesLinkedIdentifiers` | The current SDKs only |
| [A history omits operations](operation-counts.md) | `CountsMemberOperations` | The balances only |
| [A lost blinding key](../../bugs/payments/reference-key-lost-with-its-secret.md) | `RecordsFormerBlindingKeys` | Remains |
| [A late repeat of a withdraw](../../bugs/payments/late-repeat-of-a-withdraw-is-refused.md) | `RepeatsOldWithdraws` | Remains |

## What protocol 6 does not change

| Proposal | Why not |
|---|---|
| A checked-through time in each approval | An approval and a leg have fixed fields, and 0.4.0's SDKs refuse a block with any other. The approver signs the group's creation time, which the ledger takes for that time. A further time would be as unproven, and would help only a leg that is dated ahead, if a vote then shortens the retention |
| [A vote on an archive's hashes](../../bugs/history/blocks-before-protocol-5-stay-unconfirmed.md) | It concerns no new chain. Each voter needs an archive, and with one `receipt confirm` already works |
| An expiry for returns | [The batch's deadline](../../bugs/payments/return-with-near-deadline-refused.md) enforces it under every protocol |
| `held` without any expired hold | [Built and measured](../../bugs/payments/expired-hold-keeps-funds.md): one payer could make a block take over a second |

## The activation requires a disk budget

A chain that upgraded to protocol 5 may have no `disk_budget`. A few members can then slow the largest firms or fill the disks.

| Option | Verdict |
|---|---|
| The activation waits for a budget | A block of protocol 5 decides that, and release 0.4.0 would compute another state for it |
| The activation derives one | Only the members know which firms are large, and [either default](../storage/disk-budget.md#the-volume) is harmful |
| No payments under protocol 6 without one | A pause that a forgotten vote causes |
| **Validators neither pool nor propose the vote, and `governance check` refuses it** | Chosen. The budget can be in the same change |

Protocols 1 to 4 cannot set a budget, so such a chain activates protocol 5 first. A proposer of release 0.4.0 can still include the vote, which
two thirds of the stake must have signed. The chain then keeps the shared refill until it votes a budget
(`TestVoteForProtocolV6RequiresADiskBudget`).

## The two checks

- **One result, however a block executes.** `TestValidityAndResultsDoNotDependOnCachesOrSnapshots` compares ledgers that commit at once, lag by up
  to 8 blocks, have every filter true and no short path, or come from snapshots, across two activations. On the old code it finds the withdraw.
- **Each kind stays within its charge.** `TestLargestFormOfEachOperationStaysWithinItsCharge` runs each kind's largest form among 4,096
  participants, with and without approvals and volume, and compares stored bytes, records, lookups and allocations. A kind without a form fails
  it. Adapted to release 0.4.0, which does not count lookups, it fails for the other three.
