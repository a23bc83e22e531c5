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
| A plain ID and an import with that `TxId`: 6 forms of ID, signed ahead, as a leg or a hold, in both orders and racing, across a declaration and a new blinding key | One payment in each of about 60 cases, and no false conflict. A sender without the encryption key paid twice, and is now [refused](../protocol-5/sender-without-the-secret.md). |
| The audit in `test/audit` now verifies paths in the mountain range and freshness proofs with its own code, from the reference alone | The reference sufficed. 646 paths and 240 freshness proofs in a first run under faults were valid. |

The later features were tried in the same way as they arrived:

| Scenario | Result |
|---|---|
| Two gateways; 12,600 forms of payments, many with the ID of another; gateways and validators killed, paused and wiped | No ID paid twice, and each final status agreed with the payee's `watch` |
| Four gateways with holds, deadlines, returns and searches under such faults, also with a retention of 25 s; 2,700 payments | Each feed added up to the balance, every hold ended once, and a new instance gave the same feed |
| About 90 malformed requests; the scheme's controls, participants and messages by the manual | No crash, and no path moved a suspended member's money |
| 640,000 IDs of 0.3.0; kills during the upgrade, a return to 0.3.0, and kills while two empty validators joined | No ID was missing |
| A live upgrade and activation while a 0.3.0 client pays, and two files of 150,000 rows | Exact balances |
| Statements, backups and searches beside a follower that is killed every few seconds, on a converted index of 88,000 payments | Every answer was complete |
| 39,000 blocks with retries, cancels and conflicts of IDs up to and beyond the retention, and lost disks | No divergence, although the quota now depends on which records a lookup finds |
| The audit with new profiles for a crawling site and starved validators, and about 85 runs of 26 profiles with fresh seeds, on a shared machine | No violation of safety by the product. `backlog-wan` answered every ID, but its first receipt after the partition took 36 s, which fails. `large` was not run. |

## Finds

| Find | Why the tests had missed it | State |
|---|---|---|
| `receipt confirm` accepted a receipt whose block the running chain did not have | It asked only if the receipt's keys were retired | Fixed |
| After a restart record, a resubmission with the same `--receipt` file was refused | Its test had two branches, but no restart record | Fixed |
| `transfer` with exactly an imported row's values got a final `conflict`; 0.3.0 said `settled earlier` | The import's keys are in the digest, and only the other order was tested | Fixed |
| The gateway paid a code's previous owner for up to 5 s after a vote had moved it | A cache with a timer | Fixed |
| The gateway refused every payment of a hub whose clock was 50 ms ahead | One clock | Fixed |
| After a stall of 45 s the largest firm had 25,961 operations without an answer for minutes | The new charge for disk reads also hit retries and failures of records that were seconds old. Only a profile outside CI has such a backlog. The first guess, a starved test process, was wrong: the quota's gauge stood at 1. | Fixed |
| `scheme volumes` accepted a first height above the chain; `status` named the payee for a hold that its payer had released | | Fixed |
| A moved code makes a paid message a possible duplicate | | [Known issues](../../../docs/known-issues.md) |

Six times the audit itself was behind the product, each time shown by a fresh seed or a profile outside CI. Its model lacked the alias, the
original's receipt for a retry without keys, the exemption of cancels from the volume, and retired keys. The censor's mutation named a deleted line.
And it took a zero in an ancestry window for a block hash. One of these was also an error of the reference, which bound a conflict's keys to the wrong original.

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
