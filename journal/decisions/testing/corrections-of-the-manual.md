# Corrections of the manual

Models read the manual of release 0.4.0 as five users, reviewed the design, and listed contradictions between pages. "Run" means that the command
ran on a devnet of the present code. Everything else was checked by reading.

| Finding | State |
|---|---|
| Default volumes, the sizing tables and examples, a member's default, an atomic request with a used payment, the trust in a rebuilt index | Corrected earlier |
| `init firm` cannot be repeated with another name | Run. The guide has the remedy |
| The example of the agent directory stops at `propose` | Completed and run. `submit` still does not name a missing key |
| `governance check` and `show` need an admin port; a removal ends a suspension | Run, and documented |
| `governance show` prints an administered member as "issuer NAME of" | Run, and fixed |
| The curl script reads one page of the feed | It pages. Run with another firm's hold in the same second |
| `return` by the `TxId` of a payment with a `UETR` advises a late return | Run. The error and the guide name the `UETR` |
| `--original`, the example hub's token, the service's index, the default volume in the ledger's table | Documented |
| A hold's release, deadlines, a public `TxId`, late returns, a removed name, the import journal, a restore, `created_at`, old files | The pages agree |
| A flood "cannot slow the others" | The promise stays, and the known issues list the exception |
| A message got 422 for a refusal or a full queue | Fixed earlier. `TestMessageThatFindsTheQueueFullGets503` is new |
| Searches ignored an accepted gap; a failed release counted as done | [Fixed earlier](../../bugs/payments/results-that-repeats-change.md) |
| The known issues omitted open limits | Listed. Those without a fix have no `TestKnownIssue` |
| The figures of the README and of the performance page | Open until the release is measured |
| `chain.VerifyMember`, `ReadAgentMap` and `ListSponsors` have few or no callers; some lines exceed 120 columns | Open |

## Length

The manual had 45,234 words at 0.4.0, and about 52,000 with these corrections. About 2,500 left it: the rules of protocols 1 to 4 moved to `spec/`, the
list of test vectors beside them, and earlier figures and the mechanics of slow links into this journal. The rest was repetition. **It is still longer
than at 0.4.0.** The growth is in the known issues, the costs of payments and the rules of protocol 6, which are each stated once.

## Tests without their fixes

| Test | Without the fix |
|---|---|
| `/metrics` under overload, the upload's 503, the early failure of a statement, both checks of `bench`, the default budget | Each fails. No test covers the call of `computeRequestLimit` |
| The rates that `genesis create` prints | It passed without the call. `TestDeploymentGuide` now checks that |
| TypeScript at its volume | The test with a devnet had not ended after 100 s, against 11 s. None covered the client's immediate refusal, and one now does |
| `TestSearchWithACommonReferenceDecodesFewPayments` | It fails if the search ignores the rarest reference. Unlike its predecessor it did not bound the entries read, and now does |
