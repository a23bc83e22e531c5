# A shared key replaced the record of its own operation

Found before any release, when the ledger's model learned the shared keys. No import builds such an operation.

**How it showed.** A payment with the ID `key-X` and the key `wl~-X` settled, and no lookup found its ID.

**Cause.** The shared binding of that key replaced the record of the ID, and lookups ignore shared bindings.

**Fix (protocol 6).** The ledger omits a shared key whose derived key the operation states, as it does for a folded ID. A batch with one still counts as having a shared key,
since a batch is prepared for protocol 6 and protocol 5 takes that text for an ordinary key.

**Tests.** `TestSharedFormOfAnOwnIdentifierDoesNotReplaceItsRecord`, `TestSharedKeyExcludesOnlyItsDerivedKey`, and the ledger's model.
