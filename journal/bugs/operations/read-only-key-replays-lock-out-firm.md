# A read-only key used up the payment key's reserve

An independent test of the API's limits, by a model, found `read-only-key-replays-lock-out-firm`.

**How it showed.** A read-only key resent its firm's settled batches on streams that it did not read. Every validator then refused the payment key, also for the revocation.

**Cause.** A batch was charged to the key that had signed it, and any key of the firm can read and resend one.

**Fix.** It is charged to the key of the connection. Plaintext calls have no key, and still charge the signing key.

**Cost.** None. The budgets for unexecutable batches and for reading the originals of repeats stay shared; neither refuses a new valid batch.

**Test.** `TestBatchesThatAnotherKeySendsDoNotUseTheReserveOfTheKeyThatSignedThem`.
