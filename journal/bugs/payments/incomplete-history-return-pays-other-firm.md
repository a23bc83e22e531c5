# With `--accept-incomplete-history`, a return paid another payer

Case `incomplete-history-return-pays-other-firm`. Found by a review of the manual and the code, by a model, in release 0.4.0.

**Symptom.** Two payers used the same references, one before the index's snapshot. The return of the first payment went to the second payer.

**Cause.** The flag waived the search for other candidates too. It was thought safe if the selected payment preceded the file, which only protects a repeated file.

**Fix.** The search for an original no longer knows the flag, for gaps or for unreadable payments. A `UETR` alone is not exempt, since another payer can use it.

**Cost.** For one ID retention after a snapshot, a return needs its position, or its `UETR` and payer. The error prints the position.

**Test.** `TestReturnDoesNotSelectAmongThePaymentsAfterARecentSnapshot`, `TestUnreadablePaymentWithTheStatedTermsIsACandidate`, and
`TestAcceptedGapDoesNotLetAnAnswerSelectAHold`, which asserted the waiver before.
