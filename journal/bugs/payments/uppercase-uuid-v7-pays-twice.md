# The gateway and the Go SDK both paid an order whose ID was an upper-case UUID

An independent test of the gateway, by a model, found it in release 0.4.0 (`uppercase-uuid-v7-pays-twice`). The gateway paid a version 7
UUID in upper case. A program with `DeriveReferenceKey` of the same text paid again.

**Cause.** The SDK took the lower-case form of any UUID as its key, and the importer only that of version 4.

**Fix.** Both use `reference.DeriveKey`. The import keeps its key and adds the lower-case form as its alias, which is outside the digest, so
a retry across the upgrade stays equal. Replacing the key would have lost that.

**Test.** `TestSDKAndImportConsumeTheKeyOfEachVector`, `TestLedgerStopsAProgramThatRepeatsAnImportedIDInAnotherSpelling`.
