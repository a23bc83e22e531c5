# Integrating the parts of protocol 5

The parts were first built side by side, and could not pass all checks together. Each was kept as one commit on main that the next removed, and all were later restored.

| Commit | Prototype |
|---|---|
| 17657839 | The base: formats, idempotency keys and the Go SDK's batch version 2. Withdrawn by f913515a, restored by cc0a9a31. |
| 668832e9 | The model, vectors and specification |
| d11703ac, 363da784 | Withdraw, governance fixes and TypeScript formats |
| 541cc308 | Block age on the monotonic clock |
| 198f9550 | The read barrier, with conflict markers |
| 59965dff | Incarnations and restart records |

Five tests failed with the base, and none showed a fault of the product. Three used 5 as the version that no binary has. One depended on the proposers, which
follow from the chain ID and so from the version. One had a model that expected a credit to a removed firm to settle.

A wrong guess: that the importer could be rewritten while the formats, the ledger and the SDK below it were being written. It depends on all three in series.
Once they existed, the [rewrite](importer-on-keys.md) went quickly, with the index's lookups built beside it against an interface that was fixed first.

Two importer tests failed only between 23:00 and 24:00 UTC, because a deadline one hour ahead fell on tomorrow's settlement date. They now state it in a zone
whose date is never ahead.

## Not in the tree

`git cherry-pick COMMIT` restores each.

| Commit | Prototype | What it lacks |
|---|---|---|
| 18d2ac6f | [A reference key for a command's chosen ID](chosen-ids-and-keys.md) | The same resolution of retries in TypeScript, and an independent test |

The gateway of 793222c8 is now in the tree. None of its tests hung: a run takes 1.3 s, so 50 need more than the 80 s that they were given on a busy machine.
