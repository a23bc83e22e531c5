# Protocol 5 from outside

Protocol 5 had been tested mostly by those who wrote it. A model that wrote none of it followed the manual on real processes, and ran
the 164 reproductions of the bugs of release 0.3.0. The verdicts are model-labelled.

## Scenarios

Four validators unless stated, with a short ID retention and small segments where pruning matters.

| Scenario | Result |
|---|---|
| 0.3.0, upgrade, activation, a new consensus key for every firm, pruning, three lost disks; then `receipt verify` and `receipt confirm` at each validator, and every old identifier again from a new machine | Every receipt confirmed, nothing paid twice. A 0.3.0 client still pays. |
| Two forks in a row, one with an epoch change on the abandoned branch, by the runbook | Abandoned receipts and indexes are refused, and a resubmitted import pays once. Two finds, below. |
| History: the firm's validator is down for longer than the retention; it is restored from a backup; it has another firm's segments; a segment is cut, replaced or removed | Every duplicate check and statement is refused, and none is wrong |
| `safe-to-stop` on 7 validators at once, three times; with two paused; two crash after a yes | Two get a yes each time, and the chain continues. After the crashes a transfer took 0.4 s. |
| A plain ID and an import with that `TxId`: 6 forms of ID, signed ahead, as a leg or a hold, in both orders and racing, across a declaration and a new blinding key | One payment in each of about 60 cases, and no false conflict. A sender without the encryption key pays twice, as [known](../docs/known-issues.md). |
| The audit in `test/promises` now verifies paths in the mountain range and freshness proofs with its own code, from the reference alone | The reference sufficed. 646 paths and 240 freshness proofs in a first run under faults were valid. |

Finds:

- `receipt confirm` accepted a receipt whose block the running chain did not have, because it asked only if the receipt's keys were retired.
- After a restart record, a resubmission with the same `--receipt` file was refused, although the manual promises `FILE.abandoned`. Its unit
  test had two branches, but no restart record.

## The reproductions of 0.3.0's bugs

138 are absent. 23 cannot finish their set-up, and 3 still report their bug. Where a change of a line or two restores the set-up, the changed case
was run too.

| Case | Why it does not finish | Changed case | Project test |
|---|---|---|---|
| `archive-erased-by-one-bit` | Takes the format marker for a segment | Absent | `FlippedBitCostsOnlyTheBlocksOfItsFrame` |
| `rebuild-cuts-at-repaired-block` | Waits for a log message | Absent | None had both steps; added `DamagedCheckpointCostsNoBlockAboveARepairedOne` |
| `snapshot-discards-last-copy` | Its load ends too early on a busy machine | Absent | `SnapshotThatSavesTimeOrReplacesADamagedLedgerKeepsTheStoredBlocks` |
| `conflict-paid-after-retention` | Expects a final conflict for `possible_duplicate` | Absent | `NewExportOfAPaidPaymentIsNotSentAtAnyLaterTime` |
| `receipt-file-overlap` | Waits for an open descriptor | Absent | `OverlappingCommandsKeepThePaymentsReceipt` |
| `retry-after-approver-key-change` | A chosen ID needs a history | Absent | `RetryOfASettledGroupNeedsNoCurrentApproval`, and in TypeScript |
| `status-replays-earlier-use` | The same | Absent | `ReceiptOfAForgottenUseDoesNotAnswerForALaterOne`, and in TypeScript |
| `sdk-pays-forgotten-id` | That refusal is the fix | | `ForgottenIDIsNeitherPaidAgainNorCancelled`, and in TypeScript |
| `watch-omits-expiry` | Waits for `settled` of a hold | Absent, with 66,000 holds | `ResumedFileHasTheExpiriesThatTheLedgerHasDropped` |
| `unreadable-holds-quadratic` | The same | Absent | `UnreadableHoldsCostOneProofPerBlockInAnyOrder` |
| `released-hold-receipt-says-settled` | Expects exit status 0 for a rejected hold | | `HoldItsRepeatAndItsCancelNeedNoRead` |
| `prepared-skips-duplicate-check` | The second use of the `TxId` is refused when it is prepared | | `PreparedPaymentIsRefusedOnceAnotherMachineHasPaidIt` |
| `precondition-misses-open-hold` | No preconditions | | `KeysOfAHoldLastUntilTheRetentionAfterItsEnd` |
| `revoked-key-unlimited` | A revocation can no longer be refused | | `ChangeAppliesToTheKeyOfItsOwnBatch` |
| `screening-key-blocks-revocation` | The API refuses the batch, which is the fix | | `ScreeningKeyCostsItsFirmNoChangesOrCancels` |
| `long-hold-before-activation`, `rejected-hold-exits-zero-protocol-2` | No hold is sent under protocol 2 | | `ClientSendsNoPaymentBeforeProtocolV4`, `HoldsAndClientsOfProtocolV2OutlastTheUpgrade` |
| `abandoned-peer-ends-kept-branch`, `resolved-fork-halts-chain-again` | No `resolve-fork` | | `AbandonedBranchHasNoEffectAfterARestart` |
| `fork-height-above-divergence`, `resolve-fork-accepts-abandoned-branch` | The same | In the scenario above, `diagnose` named the first differing height, and `fork keep` refused a higher one | `RunbookFork`, `RestartContinuesEitherBranch` |
| `denied-ids-pay-twice` | No `import --public-memo` | | `DeniedIdentifiersAreNotPaidAgain` |
| `repeated-cancels-stall-chain` | A cancel concerns no group | | `ReadsOfALookupDoNotGrowWithRepeatedCancelsThatCarryKeys` |

In the three that report their bug, the case is wrong:

| Case | What a user sees |
|---|---|
| `group-settles-after-cancel` | Its cancel is `refused`, which promises nothing. The command's cancel says that it covers only the firm's own ID and names `prepared withdraw`, after which the group is rejected. |
| `pruned-cancel-blocks-file` | The cancelled `TxId` is `RJCT`/`DS02`, which is final and true, and the other rows are paid. The bug was a row that stayed unsent for ever. |
| `sixth-decimal-blocks-xml` | `holds.xml` is written. camt.053 cannot hold a sixth decimal, so that statement is refused and CSV works. Any member can cause that, but only in a currency with over five decimals. |
