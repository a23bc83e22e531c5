# Incomplete records of earlier releases give a wrong result, or pay again

These were known issues of release 0.4.0, and a model's review of their proofs showed that each has a safe answer.

A public payment without a `UETR` answered `settled` for another customer's payment with equal terms. Such a match is
now a `possible_duplicate`, even for the unchanged file, since its block cannot tell the two apart. A failure is still
repeated, because it is true of both.

A public payment from before protocol 3 hides its `TxId`, and was paid again without its `UETR`. The index now keeps the
time of the last one that no journal has, and every new payment with a `TxId` or a CSV `id` is refused until the firm
passes the journal or accepts that time. Limiting this to equal accounts or amounts lost, since a corrected export may
change either.

A rejection that only release 0.2.0 had seen, in a pruned block, was paid under a later date. Without a journal, that
gap now refuses every new payment, like any other gap.

Cost: an affected firm passes `--accept-incomplete-history-until` from then on, with the time that the error prints. The
index reads its old public payments once for each journal. Tests, in `internal/backoffice/importer`:
`TestPublicPaymentOfAnEarlierReleaseAnswersForNoOtherCustomer`,
`TestPublicPaymentOfProtocolV2RefusesEveryNewTransactionIDUntilTheFirmConsents` and
`TestPrunedRejectionOfAReleasedIndexIsPaidWithALaterDateOnlyByConsent`.
