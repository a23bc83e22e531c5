# A group's ID in the scopes of its parties

Cases: `group-settles-after-cancel`, `group-id-settles-unpaid-payment`, `payee-cancels-settled-group`,
`old-cancel-rejects-other-group`, `status-shows-other-firms-group`; and after the first fix `delayed-cancel-hides-settled-group`,
`other-group-hides-own-cancel` and `cancel-reports-unpaid-transfer-settled`. Independent tests of the ledger and of the clients, by models, found them.

## How they showed

Two firms chose the ID `17`, one for a group and one for its own transfer.

| Order | Result |
|---|---|
| A payer's own `17` is rejected; it cancels the group | The cancel says `rejected`, and the group then settles |
| The group settles; a payer cancels its own undelivered `17` | `settled` |
| The group settles; a payee cancels it | `cancelled` |
| A firm cancels its own `17`; any later group `17` pays it | `withdrawn` |
| A payer's own `17` is rejected; the group settles | One validator can show the group's receipt as the status of that `17` |

## Cause

Protocol 3 kept both meanings in one record of the party's ID: the outcome of its own operation, and its relation to another member's group.

## Fix

Under protocol 4 a group never touches that record, so a lookup of an ID returns only the firm's own operation. A cancel
and a settled group write records under keys of their own, and a party names the group by ID and creation time
([rules](../../../spec/protocols-1-to-4.md#protocol-4)). Where a cancel can mean either, the ledger does what is safe
for both: it cancels the own ID, stops the group, and answers `conflict` if the group has settled.

| Option | Why not |
|---|---|
| Only an ID derived from the group's digest | A program that cancels the group's ID, as documented, would get `cancelled` and then pay. `prepared withdraw` uses such an ID for a payee, since it spares the payee's own. |
| Consume the ID for payees too | Any member could use up another's future IDs by paying it a cent |
| `settled` for a payee's cancel with the exact time | A payee approves nothing, so a member could copy the ID and time of its pending transfer, and make that look paid |
| Reject a group whose ID a party has used | Two firms with serial IDs could not trade |
| Cover only groups created before the cancel | A cancel cannot be dated ahead, so a payer could not stop a scheduled group that it has approved |
| Accept a cancel that is dated ahead | Released verifiers refuse a receipt whose operation was created after its block |
| `conflict` for a payer's cancel with the exact time too | It would cancel the payer's own ID, and a program that then looks the ID up, as documented for protocol 3, would read `cancelled` and pay again |

Under protocol 3, honest validators [keep out](pooled-group-settles-after-cancel.md) a new group whose ID one of its approvers has used, and the SDKs refuse another firm's group as the status of
an ID with another creation time. The other cases remain there until the activation.

## The second fix

The first fix compared creation times to decide which settled groups a cancel can mean, and the SDKs replace a future time with the present.

| Order | Result |
|---|---|
| A payer's cancel of a group that is dated ahead is delayed until the group has settled | `cancelled` |
| A payee cancels a group that is dated ahead | `cancelled`, and the group settles |
| A payer's transfer is rejected, a group with its ID and time settles, and it cancels | `settled`; with another time `rejected` |
| A stranger's group has the ID of a payment that is then withdrawn | `prepared withdraw`, `status` and `import` took the `conflict` for "not cancelled", and a later file paid |

Now no time decides whether a cancel may deny a payment: after any settled group with that ID in which the signer is a party, the
result is neither `cancelled` nor `rejected`. The `conflict` carries the reason of a rejected own operation, so that no validator can present it as
the receipt of a cancelled ID. `GetOwnResult` is the one function that reads the own ID's outcome from it. A future time goes into a second
cancel, of an ID that is derived from the group's ID and time, which stops that group however far ahead it lies.

## What remains

A cancel of an ID has the same bytes whichever operation it means, so no rule of the ledger can separate these pairs of histories.

| One history | The other | The ledger |
|---|---|---|
| A payer approves a group dated tomorrow, and cancels its ID with a released SDK or without a time | It cancels its own ID, and tomorrow approves an unrelated group with that ID | Stops the group, for one retention period. A rejected group can be made again, and a payment cannot be undone. |
| The same for a payee | The same | Lets the group settle. Otherwise a firm's cancels would reject groups that it has never seen. Its cancel with the group's time stops it. |
| A payer cancels a settled group | It cancels an undelivered transfer with that group's ID and millisecond | Says `settled` |
| A firm cancels its own settled operation | It cancels a pending group with that ID | Says `settled`, and stops the group |

A second kind of cancel would separate them only for new programs, and released clients could not decode its blocks. `prepared withdraw` has
none of these cases, since it names a group by its legs or its digest. A cancel from before the activation still stops every group with its ID, as it promised.

## Cost

A cancel writes two permanent records instead of one, and one with a future time takes up to three blocks. An unrelated settled group turns
`cancelled` and `rejected` into `conflict`. A payer's `status` of another firm's group needs the leg's ID or the submitter as `--signer`.

## Tests

`groups_test.go` of `internal/ledger` and `client`, `groups.test.ts`, the model test under protocol 4, and `TestPayeeWithdrawalDoesNotTrustAPendingStatus`.
`TestCancelAnswersAgreeWithThePaymentsInEveryOrder` runs random orders of a transfer, two groups and delayed cancels with one ID, and compares
each answer with what has paid. In `internal/ledger`, these show the rows of what remains, in order:
`TestKnownIssuePayersRecentCancelRejectsAnUnrelatedGroup`, `TestKnownIssuePayeesCancelWithoutTheTimeMissesAGroupDatedAhead` and, for the last two,
`TestKnownIssueCancelSaysSettledForEitherOfTwoOperationsWithOneID`.

Protocol 5 removes these three with a [withdraw](../../decisions/protocol-5/literal-withdraw.md). Their tests are now in `frozen_results_test.go`, for replays.
