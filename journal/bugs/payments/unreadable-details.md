# Queries that decrypt details again

Both cases were found by an independent test of the index, by a model. A query decrypts an entry that is marked unreadable again from
its block's proof, in case a key was added since.

`stored-details-hidden`: a return whose own memo was stored, but whose original was unreadable, lost that memo in a statement without keys.
One flag covers both parts, and the new decryption replaced the whole entry. It now only adds the parts that the entry lacks.

`unreadable-holds-quadratic`: 30,000 holds with random details and expiries made `holds` take about 6 minutes, with the index locked. Each
one decoded its block's whole proof, of which one was cached, and the payer chose the order. A query now decrypts a block once, and keeps only the
entries that this completes, so undecryptable details take no memory. `GetReceipt`, which an import of answers calls in the same order, caches
several blocks. Storing each unreadable operation under its cursor was rejected, since it would not help existing files.

Cost: two caches of about 128 MiB at most. The first unreadable entry of a block costs a decryption of all the firm's entries in it.

Tests: `TestQueryKeepsStoredDetailsThatItsKeysCannotRead` and `TestUnreadableHoldsCostOneProofPerBlockInAnyOrder` in `internal/backoffice/history`.
