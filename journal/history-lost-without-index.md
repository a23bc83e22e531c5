# A firm without an index loses its history

Case: `history-lost-without-index`, a documented limit that a test of the promises, by a model, reproduced. It remains open.

A firm that first runs `statement` after all validators have pruned a block gets an accurate error, and no entries of that time. No fix exists with
bounded disks: the firm may wait for any length of time, so some validator would have to keep each entry for ever, and the state holds only balances.
These alternatives were considered, and none was built:

| Alternative | Why it fails |
|---|---|
| A firm's validator keeps the blocks that no index has read. | Without an index its disk fills and it stops voting, which turns one firm's omission into a fault of the chain. As a choice, it exists: `storage.archive`. |
| It keeps only the blocks with its firm's entries. | Any member makes it an archive by paying one cent per block. |
| It warns before it prunes what no index has read. | An index reads from any endpoint, and whole blocks, so a validator cannot tell what it has read. A warning also keeps no entry. |

The history survives if the firm runs `index --follow`, as deployment step 6 says, or if any member runs an archive.

Test, expected to fail once this changes: `TestKnownIssueHistoryIsLostWithoutAnIndex` in `internal/backoffice/history`.
