# A payment key spent what its revocation costs

An independent test of the ledger, by a model, found `screening-key-blocks-revocation`.

**How it showed.** A screening-only key sent one batch with a reject and 2,047 empty changes. Its firm's revocation of that key was then
`OVERLOADED`, for four hours by the refill rate.

**Cause.** Each change cost 16 KiB whatever the key's role, and one batch could overdraw the bucket without limit. Any other payment key could
do the same with changes that are rejected. It could also have the revocation refused with `change_limit`, by an invalid change in each block.

**Fix.**

- The last 16th of the bucket is reserved for a change that the member has authored with all its signatures, which include the consensus key. Such
  a change is also exempt from `change_limit`.
- A screening-only key's batch with a change or a cancel is refused, and costs the proposer if one includes it.
- A change that had its signatures and was rejected for its actions is recorded, so a thief cannot spend the reserve on copies of it. That also
  ends a separate fault: anyone could submit such a change again for 30 days, once the state had come to allow it.

Honest validators apply the reserve and the refusal under every protocol with quotas. Protocol 4 makes the reserve a rule of validity, and adds the rest.

| Option | Why not |
|---|---|
| A bucket per key | A firm with one payment key must revoke it with that key |
| No charge for an own change | A faulty member has its consensus key, and could have the registry validated without limit |
| Charge only the changes that apply | A proposer must know what fits without executing the block |

**Cost.** A batch holds at most 240 changes. A vote that is submitted before another on which it depends must be signed again. Up to 8 signatures of
a change are verified before its batch is charged, off the consensus thread.

**Tests.** `internal/ledger/own_changes_test.go`.

## Stranded changes refused the revocation

An independent test of the reserve, by a model, found `stranded-changes-block-revocation`. A stolen key sent each validator a bucket's worth of invalid changes at the same
moment. Most could never execute, and stayed in the mempools. Every validator then refused the revocation as over its quota, for a minute or more.

**Cause.** Admission counted half of all pending changes against an own change, although the others can never take from the reserve.

**Fix.** A validator admits at most two and a half bursts of other changes, so only what is pending beyond three bursts counts against an own change. Ignoring all pending
changes would have let a member fill the mempools with its own.

**Cost.** A member with its consensus key can have about 1,000 own changes pending, instead of 500, until the next eviction.

**Test.** `TestStrandedChangesDoNotRefuseARevocation`.

**Script.** It takes the refusal of the screening-only key's batch for a failed set-up. With a copy that continues, the revocation times out on
84036ec, and applies now.
