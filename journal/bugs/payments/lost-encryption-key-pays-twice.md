# Without a retired encryption key, transfer repeated an imported TxId

An independent test of the runbooks, by a model, found it in release 0.4.0 (`lost-encryption-key-pays-twice`). After the runbook for a lost
key, `transfer --id X` paid an imported `TxId` X again, and `cancel X` said `cancelled`.

**Cause.** The commands stated a checked-through time although their search had skipped what it could not decrypt. They did so for an index
without the first blocks too.

**Fix.** Such a search refuses, unless `--accept-incomplete-history` is given. A payment is compared with the unreadable imports that have
its accounts and amount, as in an import. A cancel has no terms, so any of them refuses it.

**Test.** `TestCommandRefusesAnIDThatALostEncryptionKeyMayHide`.
