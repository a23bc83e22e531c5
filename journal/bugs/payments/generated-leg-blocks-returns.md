# A third firm's leg without a memo made a return invalid

Case `generated-leg-blocks-returns`, found by an independent test of the importer, by a model.

Steps: receive a payment by file, and a larger leg with a generated ID. Return the payment by `OrgnlTxId`.

Cause: `hasGeneratedID` checked the leg's ID against the creation time of the group, so the ID counted as a UETR whose `TxId` was dropped.

Fix: it uses the leg's own creation time. Test: `TestLegWithAGeneratedIDDoesNotPreventAReturn`.
