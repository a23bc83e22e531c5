# A revoked key had no limits

An independent test of the ledger, by a model, found `revoked-key-unlimited`.

**How it showed.** A key limited to 100.00 EUR submitted one batch: a copy of its own revocation, then a transfer of 900,000.00 EUR. Both settled.

**Cause.** The ledger checked the key once per batch, and read its role for each operation. A removed key has the zero role, which is unrestricted.

**Fix.** Protocol 4 checks the key and its role again after each change that applies. That also covers a removed firm, and a key that becomes
read-only or screening-only. Approvals were already checked per operation.

Protocols 2 and 3 must keep the wrong result. There, honest validators neither pool nor propose a batch in which a key with limits has
another operation after a change, and both SDKs send a change in a batch of its own. An unrestricted key gains nothing by the order, so its
batches pass. A faulty or older proposer can still include the batch until the activation.

**Cost.** One more batch per change.

**Tests.** `TestChangeAppliesToTheKeyOfItsOwnBatch`, `TestProtocolV3KeepsOutAPaymentBehindAChangeOfALimitedKey` and `TestChangeLeavesInABatchOfItsOwn`.

`TestKnownIssueLimitedKeyOfProtocolV3PaysAnyAmountInTheBatchThatRevokesIt` shows what remains until the activation.

**Script.** It took the revocation from a block that had refused it, which no longer happens, so its set-up fails. With a copy that reads the
revocation from its file, the key pays 900,000.00 EUR on 84036ec, and nothing now.
