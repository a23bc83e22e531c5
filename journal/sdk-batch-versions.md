# Which batch version the Go client signs

**Problem.** Protocol 5 ties its new operations and results to batch version 2. The client signed only version 1, so no program could use them.

| Option | Consequence |
|---|---|
| Version 2 for everything once protocol 5 is active | The goal. A hold's outcome changes to `hold_opened` and a cancel stops no group, so the importer, the commands, the audit and every reader of blocks must change in the same commit. Not built |
| Version 2 also for every chosen ID | Closes the repeat after a shortened retention, but changes the results of existing programs by the form of their IDs. Not built |
| **Version 2 exactly for an operation that needs it** | No existing program sees a change. Chosen as the first step |

The queue never mixes the two, since an operation's result would otherwise depend on its neighbours. It keeps the caller's order, so a caller that
alternates between the forms pays one signature per operation. That cost was not measured, and ends with the first option.

For version 2 the client makes no read to interpret a hold with keys, a cancel whose result names the original's kind, or a refusal, which names its batch.
It sets the checked-through time unless the caller has: the present with an `IDHistory` or `AcceptsIncompleteHistory`, or if no identifier is chosen, and
otherwise the genesis time. No code is deleted yet, because version 1 still needs all of it.

Tests: `client/idempotency_keys_test.go` and `TestOperationsOfDifferentBatchVersionsShareNoSubmission`.

## Not built, in order

1. **Version 2 for everything.** Decide by the protocol of a verified height when the operation is queued, so that a live activation needs no pause. Use
   `chain.GenerateID`. Then `RandomizedKey`, the random deadline, `result_origin.go`, `start_height.go`, `released_holds.go` and the dated cancel can go.
   Two cases still need a read: a result whose original precedes protocol 5 has no kind, and a retry that is encrypted for other keys is a `conflict`.
2. **Literal repeats.** `findOriginal` in the API replaces a repeat's result by the original's, which hides the mark and can turn `hold_opened` back into
   `settled`. It must stop for version 2. A batch that the client signs again after a failover then repeats its own operation, so the mark alone does not show
   that another process executed it.
3. **A lookup without a creation time** can get the receipt of a forgotten earlier use. A failed outcome from before the horizon should give `ErrPruned`.
4. **Protocols 1 to 3 for upgrades only.** The check belongs in the API's `checkBatch` and the client's `tryPrepare`. The work is in the tests: about 50 test
   files name those protocols, and those that pay under them must do so with the released binaries.
