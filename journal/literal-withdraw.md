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

## State

`prepared withdraw` still cancels the withdrawal ID and searches blocks, but now compares the digest of the group.

The `cancel` command and both SDKs still send plain cancels in batches of version 1, which keep the rules of protocol 4 and
their `TestKnownIssue` tests. What remains, in order:

1. Sign every cancel in version 2, and let `prepared withdraw` send a withdraw, which replaces its search.
2. Refuse a cancel in a batch of version 1, stop `recordSettledGroup` under protocol 5, and delete dated IDs from the clients.
3. Add withdraws to the ledger's model and its generator.
4. A cancel of a hold from before the activation can say `settled` without a kind, so it still needs a second read.
