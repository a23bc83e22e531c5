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

`TestOneKeyCannotExhaustTheLimitsOfItsFirmsOtherKeys` and `TestOneKeyCannotExhaustTheCallMemoryOfItsFirmsOtherKeys` in `internal/server/api`,
`TestFullPoolEvictsFromTheLargestKeyOfAGroup` in `internal/server/connlimit`, and `TestFullBacklogTakesOneBatchOfAnotherKey` in `internal/validator/mempool`.
