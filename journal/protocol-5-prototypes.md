# Unfinished parts of protocol 5

The parts of protocol 5 were built side by side, and these were not ready to pass all checks together. Each is one commit on main that
the next commit removes, with whatever tests and journal entries it has. `git cherry-pick COMMIT` restores one.

| Commit | Content | Size | State |
|---|---|---|---|
| 668832e9 | The model, vectors and specification of protocol 5 | 16 files changed, 746 insertions(+), 227 deletions(-) | Applies cleanly |
| d11703ac | Withdraw, governance fixes and TypeScript formats | 36 files changed, 906 insertions(+), 194 deletions(-) | Applies cleanly |
| 541cc308 | Block age on the monotonic clock | 14 files changed, 269 insertions(+), 31 deletions(-) | Applies cleanly |
| 198f9550 | The read barrier | 59 files changed, 2595 insertions(+), 322 deletions(-) | Has conflict markers |
| cdfd5726 | Incarnations and restart records | 127 files changed, 1461 insertions(+), 3618 deletions(-) | Applies cleanly |

Keeping them in the tree was the alternative. Several change the ledger's cancels or the peer protocol in the same files, and
their combination has never run.

A wrong guess: that the importer's rewrite could proceed while the formats, the ledger and the SDK below it were being written.
It depends on all three in series, so only a [smaller step](importer-on-keys.md) is built.

## The base

Commit 17657839 has the base that most of them need: protocol 5 as the default, its formats, the ledger's idempotency keys and the Go
SDK's batch version 2. Restore it first: 7e839e67, efe74284, 4263a25d, eb947c41 and 8e5640e1. Five tests fail with the base:

| Test | Cause |
|---|---|
| Three upgrade tests of `internal/operator` | They use 5 as the version that no binary has |
| `TestFullBlocksCommitOverSlowLinksWith120Validators` | The block commits in round 0. Not traced; probably the new chain ID changes the proposers. |
| `TestRemovedFirmWithoutTheForkHeightReportsAForkOnlyOnTheAbandonedBranch` | The simulator's model expects a credit to a removed firm to settle, and the ledger rejects it |

Commit f913515a is the withdrawal. Newer states of two prototypes, each a whole tree with the base: 59965dff (incarnations); 363da784 (withdraw and governance fixes); cdfd5726 does not compile.
In the base, `withdraw` does not execute, a version-2 cancel rejects unrelated groups, and TypeScript cannot decode batch version 2.
