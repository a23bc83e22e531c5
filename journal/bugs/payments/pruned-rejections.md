# Rejections in pruned blocks that an earlier release indexed

The author of [final results](final-results.md), a model, found this by reading. A leg of a group that 0.2.0 had reported as rejected was
paid from another file. That release indexed no failed payments, and no release indexed conflicts. The import reads such blocks again,
but took the pruned ones for blocks without failures.

The index now stores the time up to which failures are unknown. A block has no payment that was created after it, so only a payment from
before that time is in doubt. Without an outcome it makes its file invalid, also for `prepared submit`. Later payments need no override.
The search for the end of the pruned blocks also took a block for pruned while an archive did not answer; that is now an error.

No fix is possible for such a payment that returns with a later creation time. The ledger has forgotten it or never had its ID, the
blocks are gone, and nothing tells it from a new payment. Refusing it means refusing every payment of that firm, permanently. The
journal of the machine that sent it still finds it, and so does an index that is built from an archive. It is paid once, not twice,
unless the firm has also reissued it.

Cost: none while blocks are kept for the ID retention period, since a payment of that age is refused anyway.

Tests, in `internal/backoffice/importer`: `TestPaymentThatAPrunedBlockOfAReleasedIndexMayHaveRejectedIsRefused` and
`TestKnownIssuePrunedRejectionOfAReleasedIndexIsPaidWithALaterDate`, which release 0.5.0 has
[replaced by a refusal](old-records-cannot-decide.md).
