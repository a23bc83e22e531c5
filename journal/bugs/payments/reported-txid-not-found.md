# The payer could not find a payment by the TxId that its gateway reported

An independent test of the gateway, by a model, found it in release 0.4.0 (`reported-txid-not-found`). The feeds show a version 7 UUID as a
`TxId` without hyphens. A search for that text found nothing, and a pacs.008 with it paid again.

**Cause.** Only the output and the index of received payments knew that form.

**Fix.** Searches fold the hyphens of a UUID, and know the printed form of any other ID of 36 characters. An import also consumes the key of
the printed `TxId`, which costs such a payment one more record.

**Test.** `TestAnotherSpellingOfAPaidIDIsFoundAndNotPaid`, `TestLedgerStopsAProgramThatRepeatsAnImportedIDInAnotherSpelling`.
