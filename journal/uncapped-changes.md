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

## Open

An evicted change has no record, so validators answer that it has not applied, and its repeat can be reported as `rejected`.
That takes over 64 unexpired changes of one firm, and has no test. The query should carry the author and the expiry.
