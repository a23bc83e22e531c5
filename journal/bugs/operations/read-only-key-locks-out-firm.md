# One key took all connections of its firm

Case: `read-only-key-locks-out-firm`. Found by an independent test of keys and the API, by a model.

## How it showed

The holder of a read-only key opened 256 idle connections to each validator. The firm's payments and the revocation of that key then failed with
broken pipes.

## Cause

Every limit of the API was counted by signer, and refused the newest use. Concurrent requests, subscriptions, waiting batches, both rates, the queue for
costly reads, the memory of calls and the pool of descriptors were shared in the same way.

## Fix

- Each key has a reserve of a sixteenth of each counted limit, since a signer has at most 16 keys. A use is refused only if the signer is at its limit
  and the key is beyond its reserve. The reserve is at least 4, because one command makes several calls at once.
- Keys take turns at the signer's slot for costly reads.
- When memory or descriptors run out, the victim is the largest key of the largest signer.
- A validator's queue of accepted batches always takes one batch of a key that has none in it.

Limits for each key alone would have multiplied a member's resources by 16. Evicting the largest key's connections would have worked for connections,
but a rate has nothing to evict.

## Cost

A member with 16 keys can use about twice each limit, and 76 subscriptions. The bounds on the memory of all calls are unchanged. While one key is
at the limit, each other key has only its reserve.

## Tests

`TestOneKeyCannotExhaustTheLimitsOfItsFirmsOtherKeys` and `TestOneKeyCannotExhaustTheCallMemoryOfItsFirmsOtherKeys` in `internal/node/api`,
`TestFullPoolEvictsFromTheLargestKeyOfAGroup` in `internal/node/connlimit`, and `TestFullBacklogTakesOneBatchOfAnotherKey` in `internal/validator/mempool`.

## The firm's only payment key

A later independent test, by a model, found `only-payment-key-locks-out-firm`. The thief of a firm's only payment key opened 256 connections to each validator, and the
firm could not submit the revocation.

No limit by key can fix that, since the firm and the thief present the same credential, and a connection is admitted before it shows a change. Evicting the oldest connection was
considered and not built: the thief would reconnect and evict the firm's, or take the concurrent requests, and ordinary streams would be closed at the limit. Admission by the
consensus key was not built either, since that key may be in a remote signer or a token.

The firm does have its validator's machine, and the thief does not. A key's users on that machine, whose source address equals the destination, now have a reserve of their
own in each of the API's limits. `TestRemoteHolderOfTheOnlyPaymentKeyCannotLockOutTheValidatorsMachine` shows that. It does not help a participant, or behind a proxy on that
machine. A thief that also fills the firm's queue of accepted batches can still delay the revocation there, since that queue counts by key.

Any member can submit the signed change. That settled on real validators while the thief held every connection, and the runbook now has the step.
`TestKnownIssueHolderOfTheOnlyPaymentKeyCanTakeEveryConnection` shows what remains.
