# A return by UETR paid another firm

Case `snapshot-return-by-uetr-pays-other-firm`, found by an independent test of the importer, by a model.

Steps: pay with a UETR, start the payee's index at a later snapshot, pay from another firm with that UETR, and import a return by
`OrgnlUETR` with `--accept-incomplete-history-until`.

Cause: a UETR skipped the check for missing blocks, although it is unique only for one payer.

Fix: it skips the check only if the return determines the payer's account.
