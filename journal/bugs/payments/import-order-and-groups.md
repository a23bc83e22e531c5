# Order, accounts and groups in an import

Independent tests of the importer, by models, ran these on real processes. Tests are in `internal/backoffice/importer`, unless
another package is named.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `dependent-row-rejected` | A row was finally rejected for funds that a refused row was to bring | The import waited for earlier rows, whatever their results | While a credit of its account has no final outcome, a row is not sent | `TestPaymentIsNotSentWhileItsFundingIsUndecided` |
| `prepared-file-loses-order` | `prepared submit` had rows rejected that a direct import settles | It sent everything at once | Both use `FundingOrder` | In `cmd/wickerline`, `TestPreparedFileWaitsForTheRowsThatFundIt` |
| `skip-checks-rejects-screened` | With `--skip-network-checks`, a payment to a screened account was rejected | No account was read, so no hold was sent | The accounts are always read. The flag only hides their problems. | `TestScreenedAccountGetsAHoldWithoutNetworkChecks` |
| `old-leg-blocks-redated-file` | After `leg_too_old`, the redated file stayed pending | The rejection had consumed the only ID of that file as a group | A file has 8 such IDs, takes the first unused one, and looks for a failure under all | `TestRedatedGroupSettlesAfterALegWasTooOld` |
| `withdrawn-file-rejects-other-firms-file` | One firm's withdrawal rejected another's file with the same row IDs | The group's ID did not depend on the firm | It does. The IDs of earlier releases are still looked up. | `TestGroupIDDependsOnTheSigner` |
| `atomic-file-blames-wrong-leg` | A repeat gave `AM04` to another leg | It compared the file's rows with the present balances | It compares the rejected group's legs with the index's balances at that group | `TestOnlyTheLegsWithoutFundsGetInsufficientFunds` |
| `settled-atomic-file-invalid-after-activation` | A settled file became invalid, since protocol 3 pads its details | The group was built although every leg had an outcome | It is built only to be sent | `TestSettledGroupIsRepeatedAlthoughItsLegsHaveGrown` |
| `prepared-hold-expires-before-approval` | `prepared submit` had an expired hold rejected, and so consumed its ID | It checked only signatures | It refuses the file. The expiry is signed, so the wait for approval still counts toward the lifetime. | In `cmd/wickerline`, `TestPreparedHoldThatHasExpiredConsumesNoID` |
| `holds-above-limit-consume-ids` | Holds above the limit passed the dry run, and were rejected | Nothing counted them | The new holds and the index's open ones are checked against the ledger's fixed limits | `TestHoldsAboveTheLimitAreFoundBeforeTheyConsumeTheirIDs` |
| `concurrent-imports-both-unmarked` | Two concurrent imports both reported one payment as their own | A repeat was inferred from the height at the start, and a validator answers with the original's receipt | The import reads each block of its results, and marks what is not in a batch that it has signed | In `cmd/wickerline`, `TestImportThatAnotherOvertakesIsMarkedAsARepeat` |
| No script | `--hold` and `--atomic` passed the dry run under protocol 1 | Nothing checked the protocol | The file is invalid | `TestProtocol1RefusesHoldsAndGroupsAtValidation` |
| `sorted-file-repeat-stalls` | The repeat of a sorted file read a block for almost every row | Its rows alternate between more blocks than the cache had | A block that is needed again stays, up to 2 million operations | `TestRepeatReadsEachBlockAtMostTwice` |

The first fix for the sorted file asked for one receipt per row once its block had left the cache. That finished 56,000 of 100,000
rows in 100 s, so it is now only the fallback.

## Cost

An import downloads every block that has one of its new payments. If that fails, it says from which line on the payments of a
concurrent import are unmarked. The repeat of a sorted file takes up to 400 MB more. If several accounts of a rejected group pay, and only held funds made one of them
short, each leg has the group's reason and none has `AM04`.
