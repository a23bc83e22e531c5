# Commands that took an unknown state for a known one

Independent tests of the command line, by a model, found these five.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `released-hold-exits-zero` | The repeat of a rejected hold exited 0 on a slow link. | The state's read had 3 s, and a failure meant "not released". | A repeat reads it within `--timeout`, and exits 3 without it. |
| `rejected-hold-exits-zero-protocol-2` | The same under protocol 2, with no fault. | `hold_ended` was not tested. | It exits 3, as from `status`. |
| `status-omits-returned-amount` | A returned transfer looked untouched in a stall. | A failed read and a lower bound of 0 both printed nothing. | Both print `returned_is_lower_bound`. The receipt is still served by a stalled chain. |
| `overlapping-repeat-unmarked` | Two overlapping runs both looked like the first. | A validator answers a repeat with the original's receipt, and only an earlier height marked it. | With a chosen ID and time, the command reads the block and checks that the batch at that position is its own. |
| `missing-signature-consumes-id` | `prepared submit` spent a group's IDs on `hold_required`. | Only payers' signatures were checked. | It also checks screened payees, and the second key that ends a hold requirement. Only a receipt excuses a failed check, no longer two validators' word. |

With deterministic signatures, two runs that sign in one millisecond have one batch, and neither is a repeat to the ledger. The first fix took a random
time of up to 3.75 s off the batch's deadline, which leaves one such pair in 3,750. That a full fix needs a new format was a wrong guess: a batch's ID covers its
signature, and verifiers accept any Ed25519 nonce. With a key file, a command now adds randomness to that nonce
(`TestOverlappingCommandsWithAKeyFileNeverSignTheSameBatch`).

A token chooses its own nonce, so it keeps the random deadline (`TestKnownIssueOverlappingCommandsWithADeterministicTokenCanSignTheSameBatch`). A nonce as an
extra operation was tried: a cancel with a random ID and an old time, which the ledger refuses without consuming anything. With it the accept of a screening-only
key stayed pending, and every command would add a refused operation to the chain. A nonce field in a second batch format was then built, and run on four real validators.
The transfer settled, but a third firm's `index` of release 84036ec, which had followed the chain until then, failed at that block. One firm's token would so stop every
program that reads blocks by the documented format, to correct a mark that moves no money. It was not kept.
If the block cannot be read, the command warns.

Cost: a command with `--id` and `--created-at` downloads the block that executed it.

Tests: `cmd/wickerline/repeat_test.go` and `TestEveryCommandGivesAHoldsState`.
