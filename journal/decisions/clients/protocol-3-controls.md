# Groups, limits and quotas under protocol 3

Protocol 3 adds no operation kind and changes no byte of a batch or receipt. Programs written for protocol 2 can therefore
still decode every block.

## A group's rejection, and withdrawing from it

Under protocol 2 a rejected group consumed only its own ID. A firm reported its legs as rejected, and a second import with
the rows in another order then settled them. And a counterparty that cancelled the group's ID got `cancelled`, in its own
scope, while the trade settled in the submitter's.

**Which legs does a rejection consume?** The first idea was those of every payer that had signed. But a receipt omits the
approvals, so it could not prove that. It also could not prove that a leg had not settled earlier, because `leg_id_used` was
checked last. So the legs' IDs are checked first, and only the submitter's legs are consumed. A rejection for any later reason
then proves by itself that those legs are final.

**Withdrawal.** A new operation that embeds the group was the obvious design, and it would have left the natural command
wrong. Now a group is rejected if any payer or payee has cancelled its ID, and a settled group consumes that ID for every
payer, so a late cancel says `settled`. It does not consume it for a mere payee: that firm has signed nothing, and others
could otherwise use up its IDs. If a payer has used the ID for something else, the group still settles, since firms that
number their IDs from 1 would collide all the time.

**A payee's withdrawal needs its own proof.** Its cancel succeeds even after the group has settled. `prepared withdraw` first
asked one validator for the group's receipt and took "pending" for a no: behind a proxy that hides receipts, it printed
`cancelled` with status 0 for a settled group. It now reads the verified blocks from 5 s before the group's creation to the
cancel or the expiry, whose heights it finds by binary search over commits. Without those blocks it exits with 3 and names the
height after which the group cannot settle. A second validator's answer would still be no proof. The firm's index has no key
for a group's ID, and a new index would read the chain from genesis. The cost is the download of those blocks, once per group;
it was not measured under load.

A plain `cancel` by a payee still says `cancelled`, which is true of the payee's own ID. It knows no submitter, and a search
by ID alone would report another firm's group as the outcome of the firm's own payment wherever IDs collide. So `prepared show`
omits the group's ID for a mere payee, as it does for every counterparty under protocol 2.

## Holds per payee

One silent payee used up all 20,000 holds of a payer. A limit per pair alone allows 120 × 119 × 50,000 holds of 1 KB. So a
pair has 50,000, which covers a day's file of 30,000, and beyond 100,000 in all a payer keeps 1,000 for each further payee.
One member holds at most 219,000. `hold_limit` stays a final rejection: a refusal consumes no ID, so a proposer could still
execute the same batch after the client had reported the failure.

## Daily limits

The limit is per key, currency and UTC day of the block time. A sliding window of 24 hours was the alternative. It stops a
key from paying twice its limit around midnight, but a file that ran at 10:00 yesterday then fails at 09:30 today, and no
treasurer can say what is left. A hold counts when it opens and is never refunded, because a refund would have to remember the
keys of every open hold. Each signing key whose limits cover the payment is charged; one without room counts as not having signed.

**A payment above what is left of the limit is refused.** It was first a rejection. A file that fitted the limit but not its
remainder was then paid in part, and the other rows lost their IDs: a temporary condition gave a final `RJCT`.

| Option | Verdict |
|---|---|
| Read the day's total before sending | Needs a new proven query, and two machines can still both pass the check |
| Refuse | Chosen. The same file pays the rest on the next day, or at once with another key. A group keeps its legs' IDs too. |

The price is that the answer is no longer final. A validator can execute the same batch again until its deadline, which may
fall after midnight, so the clients report an unknown outcome with the reason, and a firm that gives up must cancel. That
execution counts against the new day's limit. `created_in_future` has always behaved in this way. `hold_limit` stays final
although it is temporary too, since an ordinary day does not reach it.

A screening-only key is *refused*, not rejected, for anything but an accept or a reject. A rejection would let it use up the
ID of any payment of its firm.

**Old clients read every member's record** to find an encryption key, and fail on an unknown role. One firm's daily limit
would have stopped every other firm's memos. The member record therefore keeps protocol 2's form, and the whole roles are in a
second record whose key sorts directly after the members. It travels in the same range proof, where old verifiers ignore it.

## Quotas

- **Cancels at a quota.** Charging every batch of cancels to the cancel bucket alone would allow a million signature checks
  in a burst. That price, with 64 per batch, applies only while load or volume is empty: at most 15,000 batches, then one in 32 s.
- **A lowered burst** left the earlier, permitted use as a debt of minutes. The vote now leaves the bucket at worst empty.
- **Empty blocks.** A batch that waited for its quota counted as work, and the simulator showed 1,000 empty blocks in 10 s.
  Three places asked whether there was work. I first found two, and the third then failed a round every 217 ms. All now
  ask whether the signer can pay on top of the parent block, and the same run has at most 7 blocks. This is no rule of a
  protocol, so it applies to every chain.

  One cost remains. Pools refuse a relayed batch beyond the quota, so only some may hold the waiting batch. When it becomes
  payable on an otherwise idle chain, those validators expect a block that the proposer has no reason to build, and one round
  fails after up to 2 s. Any other batch ends that wait.

## One value for a version's rules

`chain.Protocol` has one field per rule, and a table gives each version's. Code asks `protocol.HasFinalGroups`, never
`version >= 3`, so a reader finds every difference in one file and every use by its name.
