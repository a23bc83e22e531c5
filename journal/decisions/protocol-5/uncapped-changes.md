# A revocation is never capped, and a rejection is final

## Problem

A firm could make 16 changes alone. After 16 routine changes of its limits it could not revoke a key, which went on paying.
Three rejections were not final either: those beyond 16 rejected changes, those for the cap, and those for an expiry over
30 days away. The cap had two jobs: it bounded epochs, which are never pruned, and replay records.

## Options

| Option | Verdict |
|---|---|
| Exempt changes that only remove authority | Needs an order of roles, and still caps the replacement of a firm's only key. A limit can be lowered by one cent without end, so the records have no bound. |
| Apply such changes without a record | A replay removes a key that was added since. |
| A sequence number per author | Changes the signed file, and orders changes that are signed offline. |
| **Cap only the changes that start an epoch, and evict the other records into a cutoff** | Chosen. |

An author keeps 64 records of uncapped changes, and 64 of rejected ones. Beyond that, the record that expires first becomes
a cutoff: no change of that author applies that expires by then. The cutoff is never more than 30 days ahead, so a change
with a later expiry always exists. The quota `governance` bounds the rate. The state has the same size after 100 and 200 changes.

A change over the cap gets a record of its rejection. One with a distant expiry is refused, since its record could move the
cutoff beyond every valid expiry.

## A repeat says what it is

The first version had a wrong answer. An evicted change has no record, so validators answered that it had not applied, and
its repeat was reported as `rejected`. That answer was an inference already: `invalid_change` covered a repeat too, so the
command collected unproven denials from a third of stake and estimated the chain's time.

| Option | Verdict |
|---|---|
| Pass the author and the expiry in the query | One more case of the inference. |
| A permanent record per change in the ID index, without eviction | Exact forever. But whether a change is new decides whether it may use the quota's reserve, so the validity of a block would need a read of the index for each change. |
| **Three reasons in the result** | Chosen. `change_applied` if the record exists, `expired` if it may have been deleted, and otherwise `invalid_change`, which now proves that the change has not applied. |

The query of denials remains only for protocols 1 to 4, under which the vote for protocol 5 is submitted.
