# A TxId that was added to a public payment was paid again

Case `added-txid-of-public-payment-unrecorded`, found by an independent test of the firms' tools, by a model.

Steps: with `--public-memo`, pay a transaction with only a `UETR`, and import it again with a `TxId`. A second machine then paid it with only that `TxId` and a corrected text.

Cause: no copy was sent for a public payment unless a `UETR` was added. The index also ignored the precondition of a copy, which ends in a conflict.

Fix: from protocol 3 the copy is sent, and the index records its precondition. A changed `TxId` is the same case.

Wrong guess: a payment that was paid under its `TxId`, and returns with a `UETR` and another `TxId`, would need the same. It is already a possible duplicate.

Cost: one copy for each public payment that is repeated with a `TxId` that no block has. Test: `TestTransactionIDAddedToAPublicPaymentIsNotPaidAgain`.
