# Unfinished parts of protocol 5

The parts of protocol 5 were built side by side, and these were not ready to pass all checks together. Each is one commit on main that
the next commit removes, with whatever tests and journal entries it has. `git cherry-pick COMMIT` restores one.

| Commit | Content | Size | State |
|---|---|---|---|
| 668832e9 | The model, vectors and specification of protocol 5 | 16 files changed, 746 insertions(+), 227 deletions(-) | Applies cleanly |
| d11703ac | Withdraw, governance fixes and TypeScript formats | 36 files changed, 906 insertions(+), 194 deletions(-) | Applies cleanly |
| 541cc308 | Block age on the monotonic clock | 14 files changed, 269 insertions(+), 31 deletions(-) | Applies cleanly |
| 198f9550 | The read barrier | 59 files changed, 2595 insertions(+), 322 deletions(-) | Has conflict markers |
| 4048ac26 | The read barrier | 59 files changed, 2595 insertions(+), 322 deletions(-) | Has conflict markers |
| cdfd5726 | Incarnations and restart records | 127 files changed, 1461 insertions(+), 3618 deletions(-) | Applies cleanly |

Keeping them in the tree was the alternative. Several change the ledger's cancels or the peer protocol in the same files, and
their combination has never run.

A wrong guess: that the importer's rewrite could proceed while the formats, the ledger and the SDK below it were being written.
It depends on all three in series, so only a [smaller step](paid-txid-is-never-paid-again.md) is built.
