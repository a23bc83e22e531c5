# Batches that nobody could pay for stayed in every mempool

Case: `unpayable-batches-stay-in-pools`. Found by an independent test of faulty members, by a model. The stale indexes were known from reading the code.

## How it showed

A member sent each validator 50 MB of valid batches of one cancel, with a deadline in a year, and left. Each validator kept 230,000 of them, and used 80% of a
core to scan them. Transfers took 2.5 to 4.9 s, and the pools would have drained in a day.

## Cause

A pending cancel counted 1 against the `cancels` quota, but costs 65 once the signer's load is used up. And only its deadline removed a batch that no block took.
Correct weights alone do not suffice: each validator admits a quota's worth, possibly of different batches, and an overdraft or the revocation of a key can make
admitted batches unpayable.

## Fix

- A pending batch of cancels counts at its higher cost.
- Once a second, after a commit, the pool checks each signer's batches in order against what the quotas can pay within 30 s. Beyond a small allowance it drops
  the rest, and those that a proposer would have to pay for. This also ends batches that wait behind a debt of `governance`.
- No batch stays for more than 600 reviews. Refusing distant deadlines instead would have broken files that are signed long before they are submitted.
  Reviews are counted, not seconds, so that a stall expires nothing.
- An epoch change also clears the indexes of the validators that were asked for a batch, as it did those of its holders.

The first version kept the allowance for only a minute, and counted a batch's own size against it. It dropped the one large batch for which
`TestBatchThatWaitsForItsQuotaKeepsTheIdleBlockInterval` waits, so the allowance now always holds one.

## Cost

One pass over the pool a second. A firm that has overdrawn a quota by more than 30 s must submit its dropped batches again, which the SDKs do.

## Tests

`internal/validator/batches/eviction_test.go`. In the script the pools are now empty, with 11% CPU, as in its control.
