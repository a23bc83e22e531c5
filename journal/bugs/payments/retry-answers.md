# Retries and late answers with a misleading result

Independent tests of the clients, by a model, found these three. Each needs no fault.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `late-accept-reported-final` | A second accept of a paid hold was a final rejection. | Only the reason `expired` led to a read of the hold's state. | `hold_not_open` does too. It is returned only if the hold was released, or is within the retention and unknown. |
| `typescript-pending-receipts-unresolved` | A settled payment was a `conflict` in `PendingError.receipts`. | The error carried the ledger's receipts before their plaintext was compared. | They pass through the same resolution as any other. |
| `retry-after-approver-key-change` | The retry of a settled group failed with "nothing was sent". | Approvals were checked against the present keys first. | If that check fails, a receipt for the ID lets the operation through, since the ledger answers a repeat without its approvals. |

Cost: one lookup for each `hold_not_open` and each unusable approval.

Tests: `client/resolver_test.go` and `clients/typescript/test/retries.test.ts`.
