# A pacs.008 with a final `RJCT` is paid after a declaration

Case `rejected-conflict-pays-after-declaration`, found by an independent test of the gateway, by a model. Its only
identifier was the `TxId` of a failed payment. Once that was unique only per date, the same bytes were paid.

Nothing recorded the conflict, and a declaration can replace every identifier of a payment without an ID or a `UETR`.
Such a failure is now bound under a further key, of its `TxId`, `EndToEndId` and date together. A withdrawal had the
same hole when the rule became stricter, and carries that key too.

Two options lost. A result that is never final would leave every corrected payment under its old `TxId` pending. Binding
each key that any declaration selects would block a recurring `EndToEndId`. I first looked the new key up for payments
with a `UETR` as well, which would have blocked a whole series with equal references.

Cost: one cancel for each such conflict, and one lookup for each such payment after a declaration. A conflict that
release 0.4.0 has reported is recorded only by its next import. Tests, in `internal/backoffice/importer`:
`TestFinalConflictOutlastsEveryDeclaration` and `TestWithdrawalOutlastsADeclaration`.
