# What independent tests found after release 0.4.0, and which cases stay open

Each test was by a model that had written none of the code. It read the code behind a promise, and showed each find on real processes, with a control.

| Code | Part | Finds | Of these, caused by a fix |
|---|---|---|---|
| 0.4.0 | Validators and the ledger | 2 | |
| 0.4.0 | Clients and the gateway | 7 | |
| 0.4.0 | The operator's tools | 7 | |
| First fixes | The gateway and ISO 20022 | 8 | 8 |
| First fixes | History and files | 6 | 4 |
| First fixes | Protocol 6 and the upgrade | 2 | 2 |
| First fixes | Identifiers and final answers | 8 | 4 |
| First fixes | Forks and the rejoin | 4 | 2 |
| Second fixes | All of the above | 5 | 4 |

So the fixes of about 110 cases caused 20 new bugs, and the fixes of those another 4. Random load with faults again found nothing. Most of them refused valid work, or changed an answer across the upgrade:
a stricter rule was written for the case at hand, and nobody had repeated what 0.4.0 had already sent.

One fix was undone: a new node no longer learns a fork's resolution from its peers, since stakes of the genesis file let one faulty firm plant a false one.

## The finds in the second fixes

| Case | Cause | Now |
|---|---|---|
| `typescript-legacy-key-on-old-chain-pays-twice` | `deriveReferenceKey` took a lookup's "pruned" for a use of the key of 0.4.0. On a chain older than its ID retention, every unused key gets that answer, so a UUID paid twice again. | Fixed: it asks `FindConsumedIds`, as Go does. `reference_key.test.ts` has such a chain. |
| `answer-to-unlisted-agent-settles-other-hold` | To accept a clearing system as `InstdAgt`, an agent without an account had come to exclude no hold. | Undone, since a wrong accept is worse than a refusal that has a remedy. `TestStatusOfAnotherPayersPaymentAnswersNoHold` has its refusal back. |
| `lagging-gateway-pays-settled-spelling` | Only the index relates two spellings, and the gateway searches it without a read barrier. Release 0.4.0 has it too. | Fixed by [folded IDs](../protocol-6/folded-ids.md). |
| `cancelled-ref-id-is-never-final` | A link is recognized by the form of its ID alone. | [Fixed](../../bugs/payments/receipt-of-a-linked-identifier.md) |
| `key-of-pruned-cancel-stays-pending` | Without its block, a cancel may be a link. | Fixed with it, under protocol 6 |

The earlier case `receipt-file-overlap` also showed that `transfer --id` no longer sends its batch in a stall, which 0.4.0 did. That is [fixed](../../bugs/clients/chosen-id-sends-nothing-in-a-stall.md).

## Later tests

| Code | Part | Finds | Lost data, double payments or false final answers | Caused by a fix since 0.4.0 |
|---|---|---|---|---|
| 05595bf4 | Clients and the gateway | 7 | 4 | |
| 05595bf4 | The operator's tools and disks | 3 | 2 | |
| 05595bf4 | Slow links | 5 | | 5, in the new code for slow sites |
| Fixes at the limits | Signers, volumes and the status page | 2 | | 2, both incomplete |
| The same | The gateway, holds and removed firms | 3 | 2 | 2 |
| The same | Protocol 6 and declarations | 6 | 4 | 3 |
| The same | Slow sites and the SDK's signing | 2 | | 1 |
| The same | Overload, the history's filler and ID records | 2 | 1 | 2, both incomplete |
| Fixes of those finds | Declarations and `--id` | 5 | 4 | 3 |

Every double payment needed a declaration or a `TxId` with a UUID's digits. Each test of the declarations found another pair of references, so that part is not
settled: the relation between references is still a list of cases. [docs/known-issues.md](../../../docs/known-issues.md) has what stays open.

## Cases that another fix ended

| Case | Fix |
|---|---|
| `directory-read-exceeds-wait` | The directory's read has the request's context, since the fix of `lagging-instance-pays-previous-agent`. It has no test of its own. |
| `snapshot-instance-keeps-holds-to-suspended-payee` | A release takes a hold that the index lacks from the validators: `TestReleaseOfHoldsEndsOnlyWhenTheyHave`. |
| `late-administrator-cannot-read-history` | An administrator that is appointed after the removal starts its index as from a snapshot. |
