# A group's ID in the scopes of its parties

Cases: `group-settles-after-cancel`, `group-id-settles-unpaid-payment`, `payee-cancels-settled-group`,
`old-cancel-rejects-other-group`, `status-shows-other-firms-group`. Independent tests of the ledger and of the clients, by models, found them.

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

Under protocol 4 a group never touches that record, so a lookup of an ID returns only the firm's own operation. A cancel and a settled
group write records under keys of their own, and a party names the group by ID and creation time
([rules](../docs/reference/ledger.md#other-members-groups)). Where a cancel can mean either, the ledger does what is safe for both: it cancels
the own ID, stops the group, and answers `conflict` if the group has settled.

| Option | Why not |
|---|---|
| Only an ID derived from the group's digest | A program that cancels the group's ID, as documented, would get `cancelled` and then pay. `prepared withdraw` uses such an ID for a payee, since it spares the payee's own. |
| Consume the ID for payees too | Any member could use up another's future IDs by paying it a cent |
| `settled` for a payee's cancel with the exact time | A payee approves nothing, so a member could copy the ID and time of its pending transfer, and make that look paid |
| Reject a group whose ID a party has used | Two firms with serial IDs could not trade |
| Cover only groups created before the cancel | A cancel cannot be dated ahead, so a payer could not stop a scheduled group that it has approved |

Under protocol 3, honest validators refuse a new group whose ID one of its approvers has used, and the SDKs refuse another firm's group as the status of
an ID with another creation time. The other cases remain there until the activation.

## What remains

A cancel has only an ID and a time, so some remain ambiguous.

- A payer's cancel of its own ID stops a group with that ID for one retention period. The group is rejected, and moves nothing. The SDKs
  refuse to approve a group that is dated further ahead than a cancel reaches.
- A cancel from before the activation still stops every group with its ID, as it promised.
- If a party's own operation has executed under the ID, the cancel gives that outcome, unless the party is a payer and names the group's time.
- If a payer approves a group with the ID and the millisecond of its own operation, its cancel means the group.

## Cost

A cancel writes two permanent records instead of one. A payer's `status` of another firm's group needs the leg's ID or the submitter as `--signer`.

## Tests

`groups_test.go` of `internal/ledger` and `client`, `groups.test.ts`, the model test under protocol 4, and `TestPayeeWithdrawalDoesNotTrustAPendingStatus`.
