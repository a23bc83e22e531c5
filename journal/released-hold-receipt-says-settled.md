# The receipt of a released hold says `settled`

`released-hold-receipt-says-settled` was found by an independent test of the clients, by a model. After the payee's reject, a retry of the hold, `getReceipt` and
`receipt verify --json` all said `settled`, which for a hold means that it was opened.

`receipt verify` now says `hold_opened`, at the cost of a changed output. `TestEveryCommandGivesAHoldsState` covers it.

The SDKs' part is open. A receipt's outcome is hashed into its block, so it cannot follow the hold's later state. Three designs were considered and not built:

| Design | Why not |
|---|---|
| Another name for a hold's outcome in the SDKs | A program that compares with `settled`, as documented, would take an open hold for a failure and pay again. |
| An error for the retry of a released hold | It breaks the promise that a retry gets the first outcome, and a program that retries on errors never ends. |
| A new outcome in a later protocol | It has the first design's effect on programs, and leaves all earlier receipts as they are. |

`GetPaymentState` and `getPaymentState` give the hold's end. `TestKnownIssueReceiptOfAReleasedHoldSaysSettled` shows what remains.
