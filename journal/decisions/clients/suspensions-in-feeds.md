# Suspensions in the feeds, and the release of holds

## Problem

Members learnt of a suspension only from a rejected payment or by polling `scheme show`, and each payer had to find and reject its holds to the suspended member by hand. Protocol 5 was final.

## Feeds

| Option | Result |
|---|---|
| An event in the index for each governance change | An index that is rebuilt from history segments has only the firm's own operations, and a lapse is in no block. Two instances would have different events |
| An event for each difference between two polls | Its place among the events would depend on the instance, so a hub that changes instances could miss the end |
| A digest of the last list in the cursor | Exact, but one event would have several cursors, and hubs deduplicate by cursor |
| **The present list in each page and in each checkpoint** | Chosen |

The list is state, so nothing can be missed for good: whoever reads a page or restarts `watch` has all of it. A change ends a waiting request, and makes `watch` write a checkpoint. No event type and no
cursor is new, so programs that follow the manual need no change. The costs: a suspension that begins and ends while a reader is stopped leaves no trace but its failures, a replay shows today's
list, and two instances can disagree for one poll of 2 s. A gateway that cannot read the list is not ready, so an empty list never means "unknown"; `watch` omits the field.

## Holds

The ledger [lets only the payer release](../storage/scheme-controls.md#holds) a hold to a suspended payee, so the payer's gateway sends that reject. One pass for each change of the list suffices, since the ledger opens
no such hold afterwards. Every instance does it, without a leader: the ledger ends a hold once, and the others' rejects fail harmlessly. A reject that the key may not sign is logged and not repeated,
because each attempt costs quota.

The payee's gateway does not reject the holds of a suspended payer. A firm could then void its own holds by suspending itself.
