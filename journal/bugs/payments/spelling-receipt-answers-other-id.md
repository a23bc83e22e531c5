# The receipt of one spelling answered a lookup of another

An independent test of [folded IDs](../../decisions/protocol-6/folded-ids.md), by a model, found it before any release. Under protocol 5 a firm had
cancelled 32 digits and paid their UUID. One faulty validator answered a lookup of the UUID with the genuine receipt of the digits, and
`GetPaymentState` said `cancelled`. The reverse gave `settled` for a cancelled ID.

**Cause.** Both SDKs accepted a folded ID whatever the receipt's protocol. Under protocol 6 they also took a duplicate for proof that it had bound
its folded ID, although that can be the identifier which it has matched. So a paid UUID could read `duplicate`.

**Fix.** A receipt proves its folded ID only from protocol 6 on, and a repeat only if another identifier has matched. A correct validator can send
such a receipt too, since none shows an alias. So the SDKs treat it as a pruned answer: they ask the next validator, and the search before a command's payment uses the index.
A plain verification error was rejected, because the commands' search of an ID's spellings would fail on it.

**Cost.** If an import has paid the digits under protocol 5, an SDK's lookup of the UUID gives `ErrPruned`, and no longer that payment, so `status` exits with 3. An SDK still
accepts an alias that it derives itself, as in release 0.4.0: the lower case of a UUID, or the blinded ID [unless it has failed](derived-alias-reports-a-failure.md).

**Tests.** `TestReceiptOfAnotherSpellingProvesNothingOfAnIDWithItsOwnOutcome`, `TestLookupOfAUUIDUnderProtocolV5AcceptsOnlyAnAliasThatEverySDKSets`
and `payment_state_vectors.test.ts`.
