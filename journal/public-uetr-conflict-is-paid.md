# A public payment with a conflict was paid without its UETR

Case `public-uetr-conflict-is-paid`, found by an independent test of the importer, by a model.

Steps: with `--public-memo`, a transaction has a `UETR` that another payment has used, and gets a final `conflict`. It is reissued, and the first form returns without the `UETR`. It settled.

Cause: a conflict bound the other forms only through a record with details. A record without details was unclear, or was dropped in favour of the journal, which has no outcomes.

Fix: the index finds a conflict by its `TxId`'s hash or its memo, and one with the payment's creation time binds it.
Under protocol 1 a cancel records the `TxId`, so the first file then says `cancelled`. Both results are final and unpaid.

Test: `TestPublicConflictStaysWithoutTheUETR`.
