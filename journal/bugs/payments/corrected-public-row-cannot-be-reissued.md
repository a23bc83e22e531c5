# A corrected public row kept its conflict under a new ID

Case `corrected-public-row-cannot-be-reissued`, found by an independent test of the importer, by a model.

Steps: under protocol 1 or 2, a public CSV row with a UUID is rejected. With another debit account it is a `conflict`, and stayed one under each new ID, on the same machine.

Cause: a row that may repeat the consumer of its UUID [is not journaled](journaled-repeat-hides-txid.md), since it would pass for proof that the consumer had no `TxId`. So nothing showed that the conflict had none.

Fix: the row is journaled, with [the time of its copy](backdated-copy-binds-other-rows.md), if every record under its UUID has other accounts or another memo. It then proves nothing about those.
A prepared row is left out as before, since it may be discarded.

Test: `TestCorrectedPublicRowIsPaidUnderANewIDAfterItsConflict`.

## Reverted; the bug is open

That record [let a payment be paid twice](journaled-corrected-row-pays-twice.md), which is worse than a conflict. A new UUID pays the row.
The test above now covers only protocol 4. `TestKnownIssueCorrectedPublicRowKeepsItsConflictUnderANewIDBeforeProtocolV3` shows the bug.
