# One provable state per payment

## The problem

A receipt proves what one operation did in one block. Holds and returns made a payment something that changes afterwards,
and protocol 2 recorded too little of that:

- The status of every hold read `settled`, whether it was open, accepted, rejected or expired.
- An accept that was repeated after the expiry was `rejected (expired)`, although the money had moved.
- A hold lives up to 30 days, and its ID was forgotten after 7. A cancel then said `cancelled`, and the payee could still
  accept. The ID could also be used for a second hold.
- A payee could not list its holds: the record held only an amount and the payer's account.

So the importer, the index and the clients each guessed.

## What can be proven

The ledger has two stores. The ID log is on disk and holds billions of records, but it is a hash chain, and a proof would be
a whole segment of 3.4 MB. The record tree has range proofs, but it is in memory at 300 bytes a record.

| Fact | Evidence | Why |
|---|---|---|
| Settled, rejected, cancelled | The receipt | Unchanged |
| Accepted, rejected by the payee | The answer's receipt, which embeds the hold | The ID log only has to find it. The receipt also carries the payee's encrypted reason. |
| Open | The hold's record and the header's time | Protocol 2 has that record too |
| Expired | A new record | An expiry has no operation, and no receipt shows that an answer does not exist |
| Returned amount | A new record | Receipts give a lower bound, since a validator can leave one out |

Options that lost, on paper; none was built:

- **Every hold's end in the tree until the retention ends.** At 4,000 holds a second that is 2.4 billion records in memory.
- **A Merkle tree over each segment of the ID log.** It proves presence but not absence, and plain transfers would pay for it.
- **A Merkle root of each block's expiries.** One expiry per block makes 12 million roots a week.
- **Asking two validators.** That is no proof, and the rest of the API has one.

Only expiries and returned payments get a record, and both are rare for an honest firm. A hostile one can make thousands a
second, so each payer's two lists keep their newest 65,536 records. The cost of a bound is that absence becomes ambiguous.
Each list therefore has a **floor**, the highest key that was dropped. Above it an absent record never existed; at or below
it the state is `hold_ended`, or the amount a lower bound. A firm can degrade only the answers about its own payments. A
list is trimmed only in a block that adds to it, so other blocks do no work for it.

Above the floor, a hold of protocol 3 that is neither open nor expired must have an answer. A client then refuses a response
without that receipt, so a faulty validator cannot even reduce the state to "ended".

## Keeping a hold's ID

| Option | Objection |
|---|---|
| Keep all IDs until the longest hold ends | One hold of 30 days makes the log five times as large |
| A fourth log for holds | One more lookup for every transfer, and a new snapshot part |
| Copy the record forward before its segment expires | After a long halt, millions are due in one block, and segments are dropped before that |
| **Look in the payer's list of open holds** | One more lookup per new ID; see [Cost](#cost) |

At its end a hold's ID record is copied to the log, so it stays for one more retention period.

A hold that is open at the activation cannot be listed, since the state lacks its ID and payee. A counter of such holds
makes a listing say that it may be incomplete. If such a hold's ID was forgotten and cancelled, one of two promises must
break: that a payer cannot withdraw a hold, or that `cancelled` is final. We keep the second, since money depends on it.

**The model test found a mistake of mine.** The first version named the end of a hold from the ID log and fell back on
`expired`. After the retention period an accepted hold read `expired` again: the original fault, a week later. Now `expired`
needs the expiry's record, and anything unknown is `hold_not_open`.

A forgotten *transfer* cannot be helped by any ledger that forgets. A cancel is definite only with the payment's creation time.

## Commands that count outcomes

`prepared submit` of a file of holds printed `settled 30000`, the outcome of the operations, when nothing was paid. It and
`prepared withdraw` now count a hold under its state. A hold that the command itself opens is `hold_open` by its receipt, so
only a repeat costs a proof. An open hold exits with 0, as `wickerline hold` does: a script must not get another status when its
file happens to have one payment. A repeat of a rejected or expired hold exits with 4, in `hold` too, where 0 had said that the
amount was reserved. A single receipt keeps `outcome: settled` beside `hold_state`, since scripts of 0.2.0 read that field.

## Cost

`go test ./internal/ledger -run none -bench Holds -benchtime 1x -cpu 2`, twice, on a machine with a load average of 37:

| | Opening, µs | Expiry, µs | Memory per open hold, bytes |
|---|---|---|---|
| Protocol 2 | 21.5, 24.9 | 9.0, 8.5 | 458 |
| Protocol 3 | 51.3, 51.0 | 41.4, 37.4 | 1,058 |

I had first kept protocol 2's limits. A block that released 8,192 holds would then have taken 330 ms in place of 70, on the
consensus thread. Protocol 3 releases 2,048, and a hold costs 4,096 of the load quota in place of 1,024. So that the smaller
step does not hold funds longer, an unreleased backlog makes the next block due at once. The simulator's test of that rule first
failed in the ledger model, which had released every expired hold in one block; no test had given it more than a block may release.

With four real validators on that machine, one firm opened 30,000 holds in 9.2 s, which is its load quota. The payee listed them in 0.41 s
and read their operations in 0.22 s. One state took 3.2 ms. All 30,000 expired at one instant, and the payee had the first
event after 0.55 s and the last after 1.9 s.

**Plain transfers.** `-bench 'Transfers$' -ids 100000 -holds N`, the previous release and this one, in ns per transfer:

| Lookup of a new ID among the open holds | Open holds | Before: median (range) | After |
|---|---|---|---|
| In the tree, for signers with open holds | 20,000 | 3,456 (3,162 to 3,654) | 4,700 (4,443 to 5,632) |
| In a hash set first | 20,000 | 4,102 (3,822 to 4,486) | 4,459 (4,141 to 4,755) |
| **In that set, only while a hold is within a day of the horizon** | 20,000 | 4,063 (3,744 to 4,199) | 4,126 (3,936 to 4,211) |
| The same | 0 | 4,004 (3,435 to 4,355) | 4,074 (3,812 to 4,476) |

The rows have 4, 8, 7 and 7 runs of each program, on a shared machine. My first measurement of the first row showed no cost, and
was worthless: that lookup ran only once the log had dropped a segment, which the benchmark never reaches and every real chain
does after a week. The row is from a build without that condition. The second row is still the price while some hold is that old.

## Protocols 1 and 2 are unchanged

The previous release and this one executed the same 300 random chains of 100 blocks, 60 of protocol 1 and 240 of protocol 2.
Every results root and state hash was equal.
