# After a fork's restart, validators without the kept blocks were ready, or never obtained them

Cases: `ready-below-kept-height`, `standby-blocks-restart-after-fork` and `observer-record-blocks-restart-after-fork`,
found by an independent test of the runbook for forks, by a model.

A quorum with empty data directories answered "ready at height 0". The chain stayed stalled if the only copy of the kept
blocks was on the machine that waited for the remote signer, or on an observer. `diagnose` blamed the other firms.

**Cause.** The restart record says that blocks exist through its last height, and only signing used that fact.

**Fix.** A validator below the kept height is behind, whatever its peers say. It answers no client, asks its remote
signer to pass the session on, and downloads from its observers too. They announce and serve only kept blocks, whose
certificates the usual catch-up verifies. `diagnose` reports `kept_blocks_missing` if no connected validator has them.

| Option | Why it lost |
|---|---|
| `fork keep` refuses an observer | The receipts of the blocks that only it has would be void. |
| The operator imports the observer's snapshot | It is a further manual step, and no validator would have those blocks. |
| `fork apply` keeps the signer's applied height | That height may be of the orphaned branch, and above the kept one. |

**Cost.** While neither machine of a firm has the kept blocks, the two swap the session every 10 to 20 s. An observer
serves no snapshot, so if it has pruned blocks that every validator lacks, the import is still needed.

**What remains.** Case `orphaned-validators-refuse-kept-observer`, found by an independent test of this fix, by a model: if
every validator was on the orphaned branch, their ledgers are empty, and lack the vote that admitted the observer. They
refuse its connection, so the import is needed too, as the runbook and `diagnose` now say. A replay of the common blocks
from `data.orphaned-TIME` would end that only for an observer that was admitted before the fork. So would keeping the orphaned ledger's
list of observers. Neither was built: once the chain is older than the retention, an empty validator needs a snapshot anyway.
`TestKnownIssueOrphanedValidatorsRefuseTheObserverWithTheKeptBlocks` shows the stall and the remedy.

**Tests.** `TestValidatorsBelowTheKeptHeightAnswerNoClient`, `TestStandbyWithoutTheKeptBlocksPassesTheSessionOn`,
`TestValidatorsDownloadTheKeptBlocksFromAnObserver` and `TestDiagnosisNamesKeptBlocksThatNoValidatorHas`.
