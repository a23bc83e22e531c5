# Replacing the encryption key let a cancelled UETR pay

An independent test of imports, by a model, found it in release 0.4.0 (`key-rotation-revives-cancelled-uetr`). After a new key and
`identifiers declare` without flags, the `UETR` of a possible duplicate paid.

**Cause.** Every link before the last change of the declaration was void, also if only the key had changed.

**Fix.** A link is void only if the present rules no longer select the reference that it shares with its original. That follows from the
original's details. Recording each declaration in the index was the first idea, and fails for an index of 0.4.0 or from a snapshot.

**Test.** `TestUETROfAPossibleDuplicateStaysUnpaidUntilItsTransactionIDMayRepeat`.
