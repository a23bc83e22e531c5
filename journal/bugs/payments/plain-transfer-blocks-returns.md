# A transfer without a memo made returns invalid

Case `plain-transfer-blocks-returns`, found by an independent test of the importer, by a model.

Steps: receive a payment by file and a larger `wickerline transfer` from a third firm, then import a return by `OrgnlTxId` without agents.

Cause: a generated ID is a version 4 UUID, so it counted as the UETR of a payment with dropped references.

Fix: the checksum of a generated ID excludes such a payment. This reads its receipt from the index; the cost was not measured.
