# A lookup reads a bounded number of records

## Problem

One member within its quotas stopped all transfers for over 60 s, and could repeat that for a week. Under protocol 4 each
cancel that conflicts with a settled group appends a byte-identical renewal. A run of the ID index filed a superseded
record under the hash of its bytes, so 200,000 renewals shared one prefix. The salt did not help: a precondition can name
that hash as a key. Each such lookup then read all 200,000 records.

The kind is wider than that case. A lookup listed every entry with its prefix before it read one, and only alias records
were moved away from their key's prefix, within one segment. Protocol 5 renews ordinary records on every hit.

## Options

| Option | Verdict |
|---|---|
| Stop the renewals | Changes the state hashes of protocol 4. |
| Hash the ordinal into a superseded record's prefix | Fixes this case. A key still has one entry per segment, 37,000 in a week at 4,000 transfers/s, and all are read for another key with its 37-bit prefix. With 1,000 renewed keys, about 10^8 lookups find such a key, and its delay reveals it. |
| Drop superseded entries | A run's size would no longer follow from its ordinals, from which pages, fences and filter are allocated before the merge. |
| **Replace a superseded entry by a copy of the preceding one** | Chosen. Order, size and layout stay. |

## Design

Every record is filed under its key. A search goes from the newest entry with its prefix to the next lower *value*, by the
fences, so copies cost nothing. A key's own lookup reads one page and one record, however often it was renewed.

Each run that is written, by a flush, a rebuild or a merge, passes one filter. From the third entry with a prefix on, it
reads the records, and replaces an entry whose successor has the same key. So an occasional renewal costs a merge no read,
and a colliding key reads three records per run. Two colliding keys that alternate are not reduced, but each is then among
the newest entries; only a third key with the same secret prefix would read them all.

Runs have version 3. Those of version 2 may already hold the equal entries, so the background job that replaced version 1
now replaces them too. Until it reaches such a run, that run is as slow as before.

| Lookup | Reads before | After |
|---|---|---|
| The hash of a record with 1,000 equal renewals | over 1,000 | 0 |
| A key with 32,000 renewals in 64 segments | one per 127 renewals in the newest run | 2 |
| Another key with its prefix | over 32,000, by calculation | at most 6 per run |

On four real validators, the longest wait of another firm during the attack fell from over 60 s to 45 ms.
