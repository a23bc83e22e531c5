# The exit status states the payment's outcome

A model found three answers of the commands that a script could misread, by reading the manual. None needed a change of the protocol.

| Before | Now |
|---|---|
| `status` and `receipt verify` exited with 0 for every genuine receipt, so `status ID && ship` shipped for a rejected payment | 4 for rejected, cancelled, conflict and a released hold, as `transfer` has; 3 for a refusal or a duplicate |
| A repeat that differed from a paid original only in `--created-at` got the final `conflict`, which invites a new ID. A run with `--id` alone prints such flags while the original is in flight | `possible_duplicate`, with status 3. So does a conflict whose original cannot be read |
| Two overlapping runs that could not read their block both printed an unmarked `settled`, and warned only on standard error | The output has `repeat_unknown` |

## Options

- **A cancel's receipt.** `cancel` exits with 0 for `cancelled`, and `receipt verify` could follow it. But whoever verifies a receipt usually asks whether
  the ID has paid, and the payer chooses which receipt to show. So it exits with 4. The project's own upgrade script verified such receipts and had to change.
- **Always require `--created-at` with `--id`.** That removes the misleading flags, and breaks every script that passes `--id` alone on a young chain. A script
  that computes the time anew on each attempt would still get the final `conflict`.
- **Ignore the creation time.** A second, equal payment under a reused ID would be reported as settled; see
  [printed-flags-report-conflict](../../bugs/payments/printed-flags-report-conflict.md).

`repeat_unknown` states what the run does not know, and has no test of its own. The cause remains: a validator answers a repeat with the original's receipt, so
only the block shows whose batch executed.

Tests: `TestStatusAndReceiptVerifyExitLikeThePayment` and `TestConflictIsFinalOnlyIfTheOriginalFailedOrHasOtherContent`.
