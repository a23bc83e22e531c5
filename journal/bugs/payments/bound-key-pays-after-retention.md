# A key that a conflict had bound paid after the ID retention

An independent test of the commands, by a model, found it in release 0.4.0 (`bound-key-pays-after-retention`). A conflict bound a key to a
paid transfer. After the retention, `transfer --id` with that key settled.

**Cause.** The search dropped every conflict, and every cancel that had bound a key.

**Fix.** Each repeat counts as a use of all its identifiers, except a cancel that the ledger keeps forever.

**Test.** `TestRepeatCoversOnlyItsCreationTimeAndAConflictBindsItsKey`.
