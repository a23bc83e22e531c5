# A pruned plain transfer blocked rows with its terms

Suspected in a reading of `addPrunedPublicPayments`, by a model, and reproduced in a test.

**How it showed.** An earlier release indexed a transfer with a generated ID, and its block was pruned before the index was upgraded. From then on, a firm with public memos
could not import a payment with those accounts and that amount and without a `UETR`.

**Cause.** An entry lacks the creation time that proves an ID to be generated, so the transfer counted as an imported payment with an unknown `TxId`.

**Fix.** The import reads that time from the index's proof, as it does for a match by memo.

**What remains.** The random ID of an earlier release's client cannot be told from a `UETR`. Such a payment still makes the file invalid, since ignoring it would pay twice.

**Test.** `TestPrunedTransferWithAGeneratedIDBlocksNoRow` in `internal/backoffice/importer`.
