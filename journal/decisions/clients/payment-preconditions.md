# Two forms of one payment in flight

## Problem

A payment's ID is its `UETR` or, without one, its `TxId`. An import compares a payment with everything in the firm's index, so
it finds the other form once that is committed. Between one machine's validation and the execution of its operation, another
machine could submit the other form, and the ledger paid both. The window is seconds for a small file and minutes for a large
one. The same held for a new `UETR` in each export, for a CSV row beside a pacs.008, and for a return with and without `RtrId`.
The model test had excluded the case: it let only one machine have a payment in flight.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A second ID in the signed content, which the ledger consumes like the first | It must be plaintext, or the ledger cannot keep it in the signer's scope, and a `TxId` beside a `UETR` is private. A counter such as `TxId` 1 recurs in every file, so the importer would omit it exactly when it recurs. It changes digests, receipts and embedded originals. |
| The same with a hash, which every transfer looks up | A second lookup for ordinary transfers |
| Both forms consume a hash of `TxId` and amount | The next day's payment with that counter and amount needs a generation number, on which machines with different indexes disagree |
| **A precondition: the last height that the sender has compared, and the hash of the second ID** | The loser has no outcome until the command is repeated |

This is optimistic concurrency control. The ledger does not decide whether two payments are the same, which takes their private
details. It only says that a candidate has executed which the sender has not seen, and consumes no ID. The repeat applies the
usual comparison, so no rule of identity changed, and a different payment with the same `TxId` and amount is paid.

Like an approval, the precondition is signed by the batch and is outside the digest. Two machines that send one form at
different heights therefore send the same operation, `prepared submit` can advance the height without a new approval, and
receipts and state proofs are unchanged. An operation without one takes the fast path as before.

Details that each closed a neighbour:

- A form without a second ID writes no record: its own ID's record is what the other form reads.
- The copy that is sent for a cancelled ID has a precondition too, and records its alias. Otherwise one machine reports
  `cancelled` while another pays.
- A plain cancel of the second ID fails no precondition. The importer itself cancels an earlier form before it pays a later one.
- Two returns with an `RtrId` each are two returns, so they do not refuse each other. One with and one without, in one file, would
  have got an answer that depends on their order, and now make the file invalid.
- `prepared submit` keeps the height of the preparation if it cannot read the payment's details or those of a candidate. Before,
  a submitter without the encryption key paid the second form even days later.

The price in privacy: other members can test a guess at a `TxId` that has a `UETR` beside it. Without a `UETR` it is public anyway.
A keyed hash would need a secret that survives a key rotation on every machine, and the ledger could not find the ID's own record.

## Wrong guesses

- **The ID index returns the newest record of a key.** On disk it does. A table in memory returned the oldest, which had never
  mattered, since a renewal equals its original. With aliases, validators would have disagreed according to when they had flushed.
  The importer's model found it as a double payment in its first 36 seeds. A table now replaces the key's bucket.
- **A repeated key costs nothing.** A search reads every record whose key has the same prefix, and two keys with one prefix are
  cheap to find. A member that repeated one alias could have made each lookup read millions of records. A run now files a
  superseded alias record under another prefix, which leaves one entry per segment, as renewals do.
- **A receipt has no precondition.** Not in its encoding, but one built from a block had it, and then differed from the original
  that a return embeds. The ledger's model found it. Receipts now take the operation's content.

## Results

Two processes with separate journals and indexes imported the same 20,000 payments of one cent at once, one with `UETR` and `TxId` and
one with `TxId` alone, on four real validators. Before, the payee got 400.00. With commit 62e7a71 it got 200.00: one import exited with 3
and 20,000 refusals, and its repeat reported them all as settled.

`TestModel` now locks a payment to one machine only before protocol 3, and in a third of its imports another machine runs between
the validation and the submission. Seeds 1100 to 2599 pass.

| Fault put back | Seeds of 1 to 100 that fail | Scripted tests that fail |
|---|---|---|
| The importer sends no precondition | 8, the first being 13 | 5 |
| The ledger checks none for a cancelled ID | 0 | 1 |

One check of the model had to change. A form whose `TxId` belongs to another payment is a `conflict`, and the checker required that
such a payment was unpaid at the answer. Another machine can now pay it under its `UETR` between the validation and the answer, which
equals the permitted order of a conflict and then a payment. In that case alone the checker looks at the time of the validation.

| Cost, alternating, on a shared machine | Before | After |
|---|---|---|
| `BenchmarkTransfers -ids 100000` on one core, ns per ordinary transfer: median (range) of 30 | 3,612 (2,498 to 5,289) | 3,590 (2,239 to 6,610) |
| The same process with a million IDs, its generator included, CPU seconds: median (range) of 5 | 7.1 (6.5 to 7.6) | 7.5 (6.8 to 8.3) |
| An import of 400,000 CSV rows with memos, each with a precondition, in seconds | 14.0, 11.8, 12.7 | 12.4, 12.7, 12.4 |

The noise hides any difference of a few percent; runs on twelve other busy machines were noisier still. An ordinary transfer has no further
hash, lookup or record, and its decoded form is 16 bytes larger.

## A forgotten ID with a new time

The SDKs have no index, so a program that repeats an ID after the retention period, with a later creation time, pays again. This
stays a stated limit. A retry that repeats the creation time, as the SDKs require, is refused and never pays; a ledger that
remembered every ID would grow by 2.4 billion records a week. Refusing a version 7 UUID that is older than the horizon was
considered, and would refuse an invoice that gets its ID a month before it is paid.
