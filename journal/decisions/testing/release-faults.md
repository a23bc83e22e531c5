# Do the regression tests fail on the release that had the fault?

## Problem

Release 0.1.0 (b0af144) had twenty known kinds of wrong answer or lost data. Each fix came with a test, but
most were written after the packages had moved, so that they no longer compile on that release. A test that never failed
proves little, and one that fails for an unknown flag proves nothing.

## Method

| Method | How |
|---|---|
| Binary | The present test, with `devnettest` starting the release's program on a genesis file of protocol 1 |
| Cases | The servers of `test/e2e/faultyvalidator`, asked by the release's Go SDK and TypeScript client |
| Port | The test's scenario, written against the release's packages or client |
| Input | A file of the test's kind, imported by each release's program on its own devnet |

The first attempt at "Binary" gave five failures for a wrong reason: today's profiles have a key that the release refuses.
Two tests needed one more change: the index is copied, since `--backup` is new, and the signal follows a delay, since the
line `sending with` is new.

## Results

Every test below passes at 1664417; the terminal test of `statement` was added after that.

| Fault | Test | Method | On b0af144 |
|---|---|---|---|
| Keys of an ended epoch | `TestSharedFaultyValidatorCases`, and "faulty validators" in TypeScript | Cases | Both clients return a forged `rejected` receipt in five cases of an ended epoch, also with an honest second endpoint |
| | `TestHistoryVectors` | Port | Block 1 starts an epoch at height 1,000,000, whose receipt verifies |
| | `TestOfferOfAnEndedEpochIsRefused` | Port | A validator at height 31 discards its blocks and installs a forged state |
| Refusal taken as final | The same two, case "refusal of a copy under another key" | Cases | TypeScript returns `refused`, while the batch settles. Go passes: it stays pending and fails over |
| Cancel not permanent | `TestCancelledTransferThatIsDatedAheadNeverSettles` | Port | The replay settles |
| Double signing after a rollback | `TestValidatorRolledBackInAStallSignsNothingTwiceAndTheChainResumes` | Binary | Prevotes for a block and for nil at height 5, round 0 |
| Fork handling | `TestRunbookFork` | Binary | The holder of the block exits with "empty the data directory" |
| Stale reports | `TestReportsDoNotPresentAStaleValidatorsViewAsCurrent` | Binary | The statement of the ended period lacks the credit, with exit status 0 |
| Unproven balances | `TestRemovedValidatorIsNotReadyAndItsClientsReadElsewhere` | Binary | `/readyz` of the removed validator is 200 |
| | Case "balance without a proof" | Cases | Go returns the false balance |
| Index needs a validator | `TestBackupOfTheIndexAnswersAndProvesWithoutAValidator` | Binary | "connection refused" for a period that the index holds |
| Settlement times ignored | `TestNothingSettlesOutsideItsTimes` | Input | Tomorrow's payment, one dated 30 days ahead and two outside their time window all settle |
| Instructions ignored | `TestInstructionsThatCannotBeHonouredAreProblems` | Input | 61.00 moves, the pacs.009 is skipped, exit status 0 |
| Reused identifier | `TestSecondFileWithASharedIdentifier`, "TxId reused for another customer" | Input | `ACSC`, and nothing moves |
| Paid twice | The same, "UETR added" | Input | 40.00 is paid twice |
| | `TestPaymentWithANewDateAfterTheRetentionPeriodIsRefused` | Input | With a retention of 8 s, one UETR is paid twice |
| Paid but reported rejected | `TestSecondFileWithASharedIdentifier`, "regenerated" | Input | `RJCT` for the paid payment |
| Typing errors in CSV | `TestTypingSlipsThatShiftOrSwallowRowsAreProblems` | Input | 1.00 is paid, with the next rows as its memo |
| Exit status after a signal | `TestSignalsDuringAPendingTransferAreNotFinalOutcomes` | Binary | SIGABRT gives exit status 2 |
| | `TestAClosedOutputLosesNoReceipt` | Binary | SIGPIPE ends the process |
| Unmarked repeat | `TestARepeatIsMarked` | Binary | The second run has no `repeat` |
| Lax input | `TestMistakenFlagsAreErrors` | Binary | `--stake 010` is accepted |
| | `TestMistakesInFilesAreErrorsWithTheirLine` | Binary | Of 13 mistakes, 12 are accepted, and one error lacks its line |
| Damaged index | `TestAFlippedBitGivesAnErrorOrTheSameAnswers` | The release's own | With `GOGC=10` on two cores, the runtime aborts on a bad pointer in 3 of 4 runs; now in 0 of 4 |
| TypeScript over TLS | "concurrent transfers, and one after them, share one connection to a validator" | Port | Over TLS, 150 transfers settle, and the next one ends pending: "does not hold a known consensus key" |
| Unescaped memos | `TestReportsEscapeMemosOnATerminal` | Binary | `statement` prints ESC, NUL and U+202E raw |
| | `TestWatchEscapesMemosAndSaysWhyItWaits` | Binary | `watch` prints U+202E and U+009B raw |

## What the check found

- Taking a refusal as final was never a fault of the Go SDK. Its Go case guards against a regression, and only the TypeScript case fails on the release.
- The damaged index's crash depends on when the collector runs. With the default `GOGC`, the release passed 15 of 15 runs on two cores of this
  machine, although most runs had failed on another.
- Nothing tested that `statement` notices a terminal: only the escaping writer and `watch` had tests. That test is new.
