# A second date's payment was reported as settled if its TxId looked generated

An independent test of the fix of [generated-txid-pays-twice](generated-txid-pays-twice.md), by a model, found it before any release
(`generated-txid-settles-unpaid-date`). Under `unique-per-date`, two dates of one such `TxId` both got `ACSC`, and one was paid.

**Cause.** Both payments took the `TxId` as their ID, and a common generated ID made them equal before their dates were compared. The wrong
guess was that such a `TxId` never repeats.

**Fix.** Only the first payment takes that ID, and the dates are compared first. If two dates are sent at once, the later is a
`possible_duplicate`.

**Test.** `TestTransactionIDInTheGeneratedFormIsPaidOnEachDate`.
