# The receipt of a released hold says `settled`

`released-hold-receipt-says-settled` was found by an independent test of the clients, by a model. After the payee's reject, a retry of the hold, `getReceipt` and
`receipt verify --json` all said `settled`, which for a hold means that it was opened.

`receipt verify` now says `hold_opened`, at the cost of a changed output. `TestEveryCommandGivesAHoldsState` covers it.

A receipt's outcome is hashed into its block, so it cannot follow the hold's later state. Both SDKs therefore read that state for a lookup, a retry and a late
cancel, and return the outcome `released` if the hold was rejected or has expired. A program that compares with `settled` then pays again only where nothing
was paid. The receipt still encodes and verifies as the opening. An unknown state is a `PendingError`, whose cause has the receipt.

| Rejected design | Why |
|---|---|
| Another name for every hold's outcome | A program that compares with `settled`, as documented, would take an open hold for a failure and pay again. |
| An error for the retry of a released hold | A program that retries on errors never ends. |
| A read after every hold | It would limit holds to the rate of state proofs. A hold that [has opened since the call began](../payments/quick-retry-of-rejected-hold-says-settled.md) needs none. |
| The same reads in the command line and the importer | They read the state already, or take it from the index, which saves one proof for each repeated hold. They keep the recorded outcome. |

Cost: a hold's lookup or retry takes a read of its state, and so is pending in a stall. A late cancel takes one more lookup.

Tests: `client/released_holds_test.go` and `clients/typescript/test/retries.test.ts`.
