# One validator's denial let another spelling of an ID pay

Found by reading every caller of a lookup, by a model, to check that [a denial](one-validator-counted-twice.md) is never final.

**Symptom.** A UUID has paid. The only validator that answers denies it, and `transfer --id` without the hyphens pays again.

**Cause.** Until a chain is older than its ID retention, the commands ask the validators for other spellings, and skip the index. The ledger does not match those.

**Fix.** The lookup reports whether two validators have answered. If not, the commands search the index, before they pay and before they report a failure.

| Other caller | A denial gives |
|---|---|
| `GetOperationStatus`, `GetPaymentState`, `status` | Pending |
| Imports, the gateway, `find`, a pacs.028 | Nothing: they use verified blocks |
| A return's original in a gap of the index | A refused file |
| A retry whose approval has a revoked key | An error without an outcome, which now says to keep the ID |
| A search for an applied change | Another attempt, which the ledger answers |

**Options that lost.** Proofs of absence need the ID index in the state hash as a tree. Always searching the index makes every first `--id` build one.

**What stays.** Two faulty validators that are asked together can still hide a spelling, in a chain's first retention period
(`TestKnownIssueDenialOfTwoValidatorsPaysAnotherSpelling`). Always searching the index would end that.

**Cost.** With one reachable validator, `--id` builds the index from the first day, as it does after the retention.

**Test.** `TestDenialOfTheOnlyReachableValidatorPaysNoOtherSpelling`.
