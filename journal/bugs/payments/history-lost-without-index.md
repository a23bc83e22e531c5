# A firm without an index loses its history

Case: `history-lost-without-index`, a documented limit that a test of the promises, by a model, reproduced.

A firm that first runs `statement` after all validators have pruned a block got an accurate error, and no entries of that time. We first held that no fix exists with
bounded disks: the firm may wait for any length of time, so some validator would have to keep each entry for ever, and the state holds only balances.
These alternatives were considered, and none was built:

| Alternative | Why it fails |
|---|---|
| A firm's validator keeps the blocks that no index has read. | Without an index its disk fills and it stops voting, which turns one firm's omission into a fault of the chain. As a choice, it exists: `storage.archive`. |
| It keeps only the blocks with its firm's entries. | Any member makes it an archive by paying one cent per block. |
| It warns before it prunes what no index has read. | An index reads from any endpoint, and whole blocks, so a validator cannot tell what it has read. A warning also keeps no entry. |

That argument forbids only an unlimited promise. One firm's operations are a small part of the blocks, and a budget with an alert turns a silent loss
after seven days into a decision of the operator.

## History segments

The pruning job now first copies the firm's operations with their proofs to immutable files ([format](../../../docs/internals/storage.md#history-segments)).
On real processes, the case's first statement after pruning has its payment.

| Decision | Rejected | Why |
|---|---|---|
| Copy just before pruning | Copy at each commit | Nothing is added to the commit path, and repair has had the whole retention. The cost is one more read and decoding of each block. |
| Atomic files of about 1 MiB, in a directory per day | One appended file per day | No recovery and no offset table; a file is one API response. A quiet firm gets 144 small files a day. |
| Heights and size in the file name | A manifest | A gap cannot disagree with its record, and start-up opens no segment. |
| The index's proof encoding, moved to `proof.Excerpt` | A receipt per operation | One certificate per block, and one decoder. A later lookup store can point into segments. |
| Only the firm's own validator is trusted | Any validator | Merkle paths do not prove completeness, and an omitted payment passes the duplicate check. The key is that of the response's own connection: an endpoint could forward another connection to the firm's validator. |
| 8 bytes of every parent hash | Only the blocks with operations | An index of an abandoned branch would continue unnoticed. By calculation it costs 12 MB a day at 18 blocks/s. |
| A sparse `CommittedBlock` for readers | A second indexing path | An index from segments equals one from blocks, record for record. It allocates in proportion to the whole block. |
| A failure delays pruning for six rounds, then leaves a gap | Waiting without limit | A full disk stops the validator. |

**Limits.** History starts with the blocks that a validator has when it first runs this code. It has a gap where the validator never had the blocks
or exceeded its budget; an index stops there with an error. Nothing fills a gap later. A member that pays one cent in every block makes the firm store
8 GB of certificates a day with 120 validators, which exhausts the default budget in eight days; ancestry proofs would let a segment share one certificate.
`watch` still refuses a cursor whose own block is pruned, because an expiry's cursor names a block that a segment may omit. Throughput is not measured.

Tests: `segments_test.go` in `internal/backoffice/history`, and `internal/storage/firmhistory`, which cuts the power at every disk operation.
