# Verification caches and verified certificates

## The problem

On 2ddda01 a scripted simulation made two honest validators commit different blocks, with one faulty firm of four and
default options:

1. A relay verifies votes for heights above those in flight, under the latest epoch that it knows. It cached each valid vote
   by height, round, step and validator index.
2. It cleared that cache when the last height in flight was the first of an epoch. A snapshot jumped over that height.
3. A removal had shifted the indexes. The faulty firm's cached vote now counted for an honest firm, and again under its
   new index. With the victim's own vote that was a quorum, and nothing checked the certificate before the commit.

The cache left the public key out of its key, and made up for that by invalidation.

## Options

| Option | Result |
|---|---|
| Also clear the cache after a snapshot | Passes the script, and leaves agreement dependent on every path that moves the tip |
| No cache | A relay verifies each vote twice. Not measured |
| Put the epoch's number in the key | Correct as long as a number always means the same keys, which is one more invariant |
| Key by signed bytes, public key and signature | Chosen. No entry can become wrong, so eviction is only a matter of memory |

`internal/crypto/signaturecache` is a `chain.Verifier` in front of another. It groups entries by message, since a ballot has many
signers and is then hashed once. It replaced the Go SDK's cache too, which was correct only because each instance happened to
see one ballot. The TypeScript client's cache of whole commits got the epoch in its key. The other places that skip a check
needed no change: the mempool's batch ID covers the key, the body and the signature; a skip certificate is stored with the
epoch that verified it; and the expanded keys are keyed by their bytes.

The second defence does not depend on any tally. `chain.VerifyCommit` alone returns a `chain.VerifiedCommit`, and the commit log
accepts one only for the tip's child under that height's epoch. A wrong count now ends the validator and forks nothing. This
check is also the first that covers the validator's own precommit.

## Cost

One core of a busy AMD EPYC machine, for 81 signatures of one ballot, in three runs of `BenchmarkCertificate`:

| | µs |
|---|---|
| Without the cache | 441, 373, 483 |
| All missing from the cache | 448, 480, 399 |
| All in the cache | 5.3, 3.7, 2.6 |

`wickerline-sim latency --scenario steady --duration 10s`, 120 validators, seeds 1 to 3, with a counter added to the verifier:

| | Signature checks, millions | p50, ms | p99, ms |
|---|---|---|---|
| Before | 4.97, 5.01, 5.01 | 373, 376, 380 | 504, 528, 496 |
| After | 4.87, 4.83, 4.82 | 368, 373, 379 | 492, 494, 497 |

Checks fall by 2 to 4%, although each decision adds some, because whole quorums now pass through the cache as well. The
differences in latency are within those between seeds.
