# Under protocol 4, a validator took no segment from its standby

Case `relay-stops-before-protocol-5`. **Found by** an independent test of the history's relay, by a model.

**Cause.** A segment waits until the mountain range proves its block or starts above it. Before protocol 5 there is no range, so it waited until the activation. The import of a renamed directory did too.

**Fix.** Before protocol 5, every applied block precedes the range, and is left to the client's verification like the others that do.

**Wrong guess.** That an empty range suffices as the sign. `TestImportCopiesOnlyTheCanonicalSegmentsOfARenamedDirectory` models a ledger that is behind in that way.

**Test.** `TestExchangeBeforeProtocolV5TakesTheAppliedBlocks`.
