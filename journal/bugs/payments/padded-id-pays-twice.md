# An ID with trailing spaces was paid through JSON and again through CSV

An independent test of the gateway, by a model, found it in release 0.4.0 (`padded-id-pays-twice`). A hub sent `"inv-1001    "`, as a
fixed-width column yields it. A CSV file with the same bytes paid again.

**Cause.** The CSV reader trims each cell, and the JSON reader does not. The ledger saw two IDs.

**Fix.** The index also lists a use under its trimmed text, and every sender gives a padded ID the alias of that text. Trimming the ID would
have paid again what 0.4.0 had settled, and refusing it would have stopped such hubs. The second form is a `possible_duplicate`. An index of
0.4.0 takes one pass over its uses.

**Test.** `TestAnotherSpellingOfAPaidIDIsFoundAndNotPaid`, `TestIndexOfAnEarlierReleaseGetsItsFoldedKeysBeforeASearch`.
