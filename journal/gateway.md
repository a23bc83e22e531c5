# The gateway

## Problem

The validators' API takes signed bytes and returns encrypted details. A hub without the SDK started one process per payment.

## Interface

| Operation | Right | State |
|---|---|---|
| `PUT /v1/payments/{id}`, `POST /v1/payments` | pay | Built |
| `POST /v1/messages`: pacs.008, pacs.004, pacs.002 | pay | Built |
| `GET /v1/accounts` | read | Built |
| `GET /healthz`, `/readyz`, `/openapi.yaml` | none | Built |
| `GET /v1/payments?reference=`, pacs.028, `wickerline find` | read | Designed |
| `GET /v1/events?after=CURSOR@HASH&wait=` | read | Designed |
| `POST /v1/holds/{reference}/accept`, `/reject` | pay | Designed |
| `GET /v1/statements`, `/metrics` | read | Not designed in detail |

## Decisions

1. **A request is an import.** A JSON payment is a CSV row, so the gateway and `import` exclude each other. Waiting through a hold repeats the import.
2. **An error means that this request submitted nothing.** Later there are only results: 200 if all are final, else 202. A rejection is no HTTP
   error, since generic clients treat every 4xx alike. `status` has four values, and `failed` needs `Status.IsFinal`.
3. **No `repeat` field.** `Result.IsRepeat` compares heights, so two concurrent requests could both claim to be the first.
4. **Bearer tokens in a file**, not client certificates, which a load balancer terminates. TLS is required beyond loopback.
5. **An index per instance.** An open index is locked, so the firm's default one would block every command.
6. **One memory budget** bounds requests, bodies and receipts, and refuses with 503. Its costs are estimates, not measurements.
7. **Receipts come from the index**, or from the block for a failure. That adds an index update to each response. The alternative, not measured, is
   to keep the SDK's receipt in `importer.Result`.

## Design of the rest

- **Lookup.** A new importer method passes the uses of `DeriveLookupKey` and `DeriveEndToEndKey` to `useSearch.addUses` and `findStatus`, after a read
  barrier, and marks originals that only a binding leads to. `FindReceived` gives the credits. The answer states where the index starts.
- **Feed.** A long poll on the index, in the form of `watch.Line` with balances, woken by `followCommits`. It needs a query of all accounts' entries and
  failures by cursor, and expiries as `watch` orders them.
- **Answers in JSON** become a `paymentfile.Payment` with an `Original`, as a pacs.002 does.
- **Instant payments.** `DeadlineMargin` is the timeout plus 35 s, so a deadline of 20 s is refused. The deadline must bound the batch's lifetime instead.
