# After an unchanged retry, transfer no longer refused an expired ID

An independent test of the commands, by a model, found it in release 0.4.0 (`retry-lets-expired-id-pay-again`). An ID was retried on day 6,
and sent with a new time on day 8. A rejected one paid, and with an index from a snapshot a settled one paid twice.

**Cause.** The search assumed that the ledger remembers an ID from the block of its last use. It renews no record for an unchanged retry.

**Fix.** A repeat covers only its own creation time. Dropping repeats would have hidden the only use that an index from a snapshot has.

**Test.** `TestRepeatCoversOnlyItsCreationTimeAndAConflictBindsItsKey`.
