# A receipt said `cancelled` for an identifier of a paid payment

An independent test of [an earlier fix](sdk-pays-cancelled-uetr.md), by a model, found it before any release. Another found that the SDKs' remedy
had two faults (`cancelled-ref-id-is-never-final`, `key-of-pruned-cancel-stays-pending`).

**Cause.** An import links a new identifier to a forgotten payment by a cancel. Only the new SDKs recognized that cancel, by reading its block and
by the form of its ID alone.

**Fix.**

- Protocol 6 marks the records of a linking cancel, and refuses an operation that would repeat them. The reason is `precondition_failed`, which every
  released client decodes and nothing else causes any more. So a repeat of any other cancel is final without its block.
- A lookup answers `STATE_PRUNED` under every protocol. It still has the receipt, which only a client that knows links reads.
- A link has keys, so a cancel of one ID in the form of a link key is an ordinary cancel.

| Option | Why it lost |
|---|---|
| The link's result is `duplicate` | That result must name an original and one of four outcomes. `cancelled` is as false as before, and `settled` would be certified on the sender's word, also for a program's ID in that form |
| Link only the link keys, as 0.4.0 did | A program could pay the identifier |
| Record the paid identifier again by a harmless operation | Every kind that settles has an effect |

**A cancel with a reference key.** An import's cancel must bind identifiers to a link, and a program's cancel with a reference key looks the same. At first both
got `duplicate` of a cancel, which only the new SDKs resolved. The two need not be told apart: an import reads its index, and not that result. So the result is now
a `duplicate` without the original's outcome, in the form of batch version 1, which every released client decodes.

**Tests.** `TestCancelWithAReferenceKeyGetsNoOutcomeFromALink`, `TestOperationWithALinkedIdentifierIsRefusedPermanently`, `TestLookupOfALinkedIdentifierHasNoOutcome`, `requireLinked` in the importer's tests,
`TestCancelledIDInTheFormOfALinkKeyIsFinal`, `TestPaymentWithTheKeyOfAPrunedCancelIsADuplicate` and `id_alias.test.ts`.
