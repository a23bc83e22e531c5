# A TxId of 32 digits did not stop its UUID

Found by the table of pairs, and by a review of folded IDs, by models.

**How it showed.** An import paid a `TxId` of 32 hexadecimal digits beside a `UETR`. A program then paid the same UUID with hyphens as its ID. So did an
overlapping import with that UUID as its `UETR`, if the index had no such `TxId` yet.

**Cause.** The ledger saw the digits only as a blinded key, which it cannot fold.

**Fix.** Such an import also consumes the UUID itself, if that is a random one. This replaces the index's flag for blinded digits. The
[decision](../../decisions/protocol-6/folded-ids.md#blinded-references) has the price in privacy, and what remains.

**Tests.** `TestOverlappingImportsMeetUnderTheRandomUUIDOfATransactionID`, `TestProgramCannotPayTheUUIDOfATransactionIDThatAnImportHasBound`, the vectors in
`reference_keys.json`, and the pairs that the table no longer omits.
