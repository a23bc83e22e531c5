# A withdraw names its group

## Problem

A cancel had the same bytes for the signer's own operation and for another firm's group with that ID. The ledger guessed by
time limits. So a cancel rejected an unrelated group, missed one that was dated ahead, or reported the other one's outcome.

## Design

In a batch of version 2, a cancel concerns only its signer's ID. A withdraw embeds one group. The ledger compares that
group's digest with the record of its submitter's ID, which every protocol with groups has written, so the answer is also
exact for a group from before the activation. Records per party could not do that: protocol 3 wrote none for a payee.

A withdraw's ID is the group's withdrawal ID, and its record is a cancel of that ID. Withdrawals of protocol 4 therefore need
no migration. It is charged as a cancel, since its record is permanent, and also for its bytes and legs.

The first rules for version 2 had a fault: a cancel without a record of limits counted as one from before protocol 4, which
rejects every group with its ID. The kind in the record now tells them apart.

## The old forms

Protocol 5 refuses a cancel or a hold in a batch of version 1, and every precondition, with `obsolete_form`.

| Option | Verdict |
|---|---|
| Give a cancel of version 1 the new meaning | A program of 0.3.0 would get `cancelled` for a group that then settles. |
| Keep its old meaning | Built first. It keeps all three wrong answers, and a record per party of every settled group. |
| Make the batch invalid | A transfer in the same batch would get no answer, and a proposer would have to filter its mempool at the activation. |
| **Refuse the operation** | Chosen. The receipt proves the activation to a client, which signs again in version 2. |

A cancel from before the activation keeps its promise, so the ledger still reads its records, but only on a chain that was
upgraded. On a new chain a group costs one lookup per party in place of four, and writes no record for them.

## What the model found

The model has withdraws, and runs that start on protocol 3 or 4 and activate protocol 5 on speculative branches. Its one
difference was its own: a hold from before the activation that ends after it gets its kind recorded, and the model expected none.

## Limit

A record from before protocol 5 has no kind, and holds only 16 bytes of the digest. The record of a hold's answer is under a
hash of the whole digest, so the ledger cannot tell such a hold from a transfer. The result says so with `original_kind` 0,
and the SDKs then read the original. That ends one retention period after the activation.
