# A precondition passed for a forgotten ID

An independent test of the ledger, by a model, found `precondition-misses-open-hold`.

**How it showed.** With a retention of 2 s, a hold `TX-17` was open for 16 s. A transfer with that second ID and a height below the hold's
settled, and so did the accept.

**Cause.** A precondition read only the ID log, and took an absent record as proof that no later block had one. The same held for
any forgotten ID or alias.

**Fix.** Protocol 4 records a height for the end of each segment of the log, and refuses a precondition whose height is below that of an
expired segment. Searching the open holds would not have been enough: they are listed by ID, a precondition has only its hash, and the other
forgotten IDs would have remained. The height of the first live record is no bound either, since it refuses recent heights on an idle chain.

Work on the importer showed a second gap: a payment with a second ID did not read the alias of its own ID, which another form may have
named as its second. Protocol 4 reads both.

**Cost.** A file whose comparison is older than 15/16 of the retention is compared again. One record per live segment.

**Tests.** `TestPreconditionFailsIfALaterIDIsForgotten` and `TestPreconditionSeesAFormWhoseSecondIDIsThePaymentsID`.
