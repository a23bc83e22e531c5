# A private TxId can be guessed

`private-txid-can-be-guessed` is open. An independent test of privacy, by a model, found it.

## How it showed

A firm imported a payment with a `UETR` and the `TxId` `CUSTOMER-NUMBER`. Another member read the block, tested 5 million numbers
against the precondition's second key, and had the `TxId` within seconds. That key is an unkeyed hash of the signer and the `TxId`.

## Attempt

Every form of a payment wrote its alias under a hash with a secret. The secret was a constant, which is the best case: every machine has
it, and it never rotates. A guess could then no longer be tested, and three races paid twice that the ledger refuses today:

| The other form | Why it was missed |
|---|---|
| A plain transfer whose ID is the `TxId`, as `transfer`, the SDKs and earlier releases send it | It has no secret, and writes no alias |
| A return without `RtrId` | A return with an `RtrId` reads only the record of that ID |
| A transaction with both identifiers, beside its `UETR` in upper case | The alias of the payment's own ID has no secret |

Further ledger rules could close the last two. The change was undone.

## Why the first cannot be closed

The ledger must refuse the payment if a plain transfer has consumed its `TxId` after the stated height. Execution is deterministic, and
every member has the state and the operation. So a member can add a transfer with a guessed ID to its copy of the state, execute the
payment, and see whether it is refused. That holds for any encoding of the precondition. The guess is hidden only if the ledger also
refuses for many other IDs, which would stop ordinary imports, or never refuses, which pays twice. A double payment is the greater harm.

Two ways of making the test weaker were examined, and not built.

| Way | Why it does not help |
|---|---|
| A second key of few bits, which many IDs share | The firm's other payments then refuse the import, unless the key has well over log2 of their number in bits. A dozen payments with sequential IDs still match only the true sequence. |
| A slow hash | Every validator would compute it for every plain transfer, so at 4,000 transfers/s a guesser with one validator's hardware tests 5 million IDs in 21 minutes |

A `TxId` without a `UETR` is public in any case, and one with enough random characters cannot be guessed.

## Test

`TestKnownIssueTransactionIDCanBeGuessed` in `internal/backoffice/importer`.
