# Refused preconditions caused lookups that no limit counted

Found by reading, by a model, and confirmed by `TestLargestFormOfEachOperationStaysWithinItsCharge`.

**Cause.** Protocol 5 refuses every precondition, and still prefetched up to three records for each of its payments. A group of 1,000 legs so
read four times what it counted toward `signer_block_operations`.

**Fix.** Protocol 6 reads none. Under protocol 5 those records decide a penalty in the state, so the reads stay, and a proposer counts them
(`TestProposerCountsTheLookupsOfRefusedPreconditions`). Refusing such batches at admission lost: their senders need the receipt `obsolete_form`.

**Cost.** None.
