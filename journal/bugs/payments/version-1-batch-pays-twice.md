# A batch of version 1 paid a chosen ID twice

Cases `version-1-batch-pays-imported-txid`, `version-1-batch-pays-expired-id` and `offline-signer-pays-imported-txid`. Release 0.4.0 listed the
first two as known issues. An independent check of the promises, by a model, reproduced them on new chains, and found that the release's own
`--sign-only` had the fault too.

## How it showed

- A pacs.008 with the `TxId` TX-1 settled, and then a transfer with the ID TX-1 in a batch of version 1.
- `invoice-17` settled again with a new creation time, once the ledger had forgotten it.
- A machine that is always offline knows only the genesis file. On a chain that began with protocol 4 it signed version 1, without a warning.

## Cause

Version 1 has no place for an alias or a checked-through time, and `checkReferences` exempted it. That was a choice: programs of release 0.3.0 were to keep paying.

## Fix

One predicate, `Operation.PaysWithChosenID`, covers transfers, returns, issues, redemptions, groups and their legs.

| Protocol | Rule |
|---|---|
| 6 | The operation is refused with `obsolete_form`, after the lookup of its ID. So a retry of a paid ID still says `settled`. |
| 5 | The result is frozen. Validators neither pool nor propose the batch, and still vote for a block of release 0.4.0 that has it. |
| 1 to 4 | [No payment is admitted](../../decisions/protocol-6/protocol-4-is-upgrade-only.md). |

Both SDKs now send version 1 only for governance and answers to holds. `--sign-only` writes version 2 for every payment, whatever epoch it has cached.

| Option | Why it lost |
|---|---|
| Refuse all of version 1 | On an upgraded chain, a new client of release 0.4.0 signs its first batch in version 1. With a generated ID that is safe, since the ID contains its creation time. |
| Refuse before the lookup, as for holds and cancels | A retry of a paid payment would look unpaid. |
| Let the offline signer refuse under a cached protocol 4 | It never learns of the activation, so it could never sign again. A batch of version 2 does no harm before the activation: no validator takes it. |

## Cost

Programs of releases up to 0.3.0 no longer pay, since their generated IDs are UUIDs. Until protocol 6 starts, a proposer that runs 0.4.0 or is faulty can still include such a batch.
On an upgraded chain, a client of 0.4.0 needs one read before a first payment with a chosen UUID or chosen leg IDs. An independent test of the upgrade, by a model, found the legs
(`released-sdk-group-refused-after-upgrade`). The refusal is right, so the changelog has that step.

## Tests

`TestBatchOfVersion1PaysWithNoChosenID`, `TestRetryInABatchOfVersion1GetsItsOutcomeUntilTheIDExpires` and
`TestProtocolV5NeitherPoolsNorProposesAChosenIDInABatchOfVersion1` in `internal/ledger`; `TestOfflineSignerOfAnUpgradedChainSignsVersion2` in `test/e2e/cli`.
Both ledger models have the rule, and the audit requires that it occurs.
