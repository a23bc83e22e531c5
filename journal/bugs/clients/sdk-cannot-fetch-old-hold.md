# The SDKs could not answer a hold from its eighth day, and a repeated `accept` failed

Cases `sdk-cannot-fetch-old-hold` and `repeated-accept-of-old-hold-fails`. Found by an independent test of the clients, by a model, after the fix of
[long-hold-cannot-be-answered](../payments/long-hold-cannot-be-answered.md).

**Symptom.** `FetchHoldOperations` failed for a whole page, and `getPaymentState` for the hold. `accept` needed an existing index, and its repeat had status 4
although the hold had paid.

**Cause.** An answer embeds its hold, whose block is pruned after 7 of its 30 days. The first fix gave only one read of one program a second source.

**Fix.** A validator answers the lookup of such a hold from the history that it keeps of the caller, the payer or its own firm. A receipt proves itself, so
every client gains this, also those of release 0.4.0. `FetchHoldOperations` asks for it, and returns what it has read beside an error. A repeated answer
whose hold's state is in neither a history nor the index has status 3.

| Other option | Why not |
|---|---|
| Read history segments in each SDK | TypeScript has no reader, and each call that returns a hold needs the fallback |
| Keep the blocks of open holds | One hold would keep 30 days of blocks on every validator |
| Serve every pruned receipt from the history | It changes the answers for cancels and links, which no bug asks for |

**Cost.** The lookup of a consumed ID in a pruned block decodes up to three segments of 1 MiB, as one costly read of its caller.

**Tests.** `TestEveryPartyEndsAnOldHoldThroughEveryInterface`, `TestRepeatedAnswerToAnOldHoldIsNoFailureWithoutAHistory`, `old_holds.test.ts`.
