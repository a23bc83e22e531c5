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

**Options that lost.** Proofs of absence need the ID index in the state hash as a tree.

**Cost.** With one reachable validator, `--id` builds the index from the first day, as it does after the retention.

**Test.** `TestDenialOfTheOnlyReachableValidatorPaysNoOtherSpelling`.

## Spellings that no lookup lists

Two faulty validators could still hide a spelling. An independent test, by a model, then paid twice with no fault
(`command-misses-spelling-on-young-chain`): no lookup can restore the hyphens of a long ID, or try every padding.

**Fix.** The commands search the index for every chosen ID. While the ledger has all identifiers, a failure of that search is only a notice, and it ends
after 3 s: a new chain must not need an index to pay. The next command continues the update.

**Cost.** The first `--id` builds an index. On a busy chain each takes up to 3 s longer until that is current, and finds only the common spellings.

**Tests.** `TestDenialOfTwoValidatorsPaysNoOtherSpelling`, `TestCommandOnAYoungChainSearchesTheIndexAndPaysWithoutOne`.

## A `TxId` that no block shows

The same tester paid a `TxId` with `transfer --id` that an import had just refused, since release 0.2.0 may have paid it under a `UETR`
(`command-pays-unlinked-txid`). Only the importer read that state of the index. The commands now refuse too, and read the import journal beside
the profile, which ends the doubt. Test: `TestIndexWithUnlinkedPaymentsExcludesOnlyAUETR`.
