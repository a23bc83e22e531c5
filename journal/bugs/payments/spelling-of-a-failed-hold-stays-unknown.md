# Another spelling of a failed hold stayed a possible duplicate

Case `final-conflict-becomes-possible-duplicate`, found by an independent test of the fixes, by a model.

**How it showed.** A hold with a `UETR` was rejected. A `TxId` with its digits got `possible_duplicate` at each repeat, and so did a file that had got a final `conflict`.

**Cause.** The ledger matched the import's cancel only by its alias, and repeated `hold_opened`. The index took that cancel for a hold that it lacks, whose end is unknown.

**Fix.** It reads the hold at the position in that result, and takes its failure. A success stays unknown, since a match by spelling is never reported as the payment.

**Test.** `TestAnotherSpellingOfAFailedHoldIsAFinalConflict`.
