# A reference selected a payment among incomplete candidates

Cases: `snapshot-index-accepts-other-hold`, `stale-index-answers-old-hold`, and returns that quote a reference which a
public memo has dropped. An independent test of the firms' tools, by a model, found them.

## How it showed

Two payers used the `TxId` 1. A pacs.002 with only that reference accepted the second payer's hold if the first was open at the
snapshot at which the index started, and no hold of a snapshot could be answered at all. With an index that ended before pruned
blocks, the answer to a new hold reported `ACSC`, the state of an old one. A return whose `TxId` had stood beside a `UETR` in a file
with public memos paid back another firm's payment with that ID.

## Cause

The search took "one payment of the index has these references" for "one payment has them". The index had no lookup keys for the
holds of a snapshot, an answer skipped the check of the coverage, and the check for unreadable details looked only between the
accounts of the payment that it had already selected.

## Fix

One function, `checkCandidates`, follows every search, in the index or the ledger. A reference that can recur selects only if the
index has every block of the retention period, and no other payment of that period with fitting accounts and amount has references
that are unreadable or dropped. A hold's reference, a position and a `UETR` need no such check; for an answer the `UETR` needs a
current index. The refusal states the element that selects the payment found. The holds of a snapshot are candidates, and the
answer to an open one reads its operation from a validator.

New lookup keys were considered, and dropped: every existing index would have needed a rewrite.

## Cost

- A file with a return or answer that has neither a `UETR`, a hold's reference nor a position reads the received payments of the
  retention period once.
- For one retention period after a snapshot, such a file needs those elements or `--accept-incomplete-history`.
  `--accept-incomplete-history-until` does not suffice, since a firm passes it to every import.
- A payment with a public memo makes a recurring reference ambiguous where its accounts and amount fit.

Payments that ended before the retention period are not considered if their references are unknown. Neither is the `InstrId` of a
public payment without a memo and a `UETR`, which looks like a plain transfer.

## Tests

`candidates_test.go` in `internal/backoffice/importer`.
