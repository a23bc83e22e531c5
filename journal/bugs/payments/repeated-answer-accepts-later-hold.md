# A repeated answer accepted a later hold

Case `repeated-answer-accepts-later-hold`, found by an independent test of the importer, by a model.

Steps: accept a hold by `OrgnlTxId`, start an index at a later snapshot, wait for the retention period, open another hold with that
`TxId`, and import the answer again.

Cause: the index had to cover only the retention period, but an answer has no age limit.

Fix: it must also cover the answer's `CreDtTm`. An answer by `OrgnlUETR` stayed exempt from this check.
That exemption was a bug too: see [repeated-return-pays-other-firm](repeated-return-pays-other-firm.md).
