# The importer on idempotency keys

## Problem

Release 0.3.0 decided from time and content whether two payments with one `TxId` were one payment. A paid pacs.008 transaction that came back
with a new `UETR` and a corrected remittance text was paid again at once, with default settings and no fault. So was an unchanged one after six
days. No comparison can be right: a new export and the next payment of a weekly series can be the same bytes. The missing fact is whether the firm
reuses its `TxId`s. Around that comparison had grown a journal per machine, expired holds as markers, preconditions, offsets in creation times, three
time windows, eight derived group IDs, and unproven `FindConsumedIDs` answers.

## Options

| Option | Result |
|---|---|
| Widen the windows | Rejected. Each has a counterexample, and the lookup included the amount, so a corrected amount was never compared. |
| Never pay a paid `TxId` again, without a setting | Rejected. A firm whose counter restarts daily could import only one file. |
| A profile key `txid_scope`, enforced by the index | Built first, never released, and removed. Two machines could disagree, and two concurrent imports paid one `TxId` with two amounts. |
| The declaration is ledger state, and the ledger enforces it by keys | **Built.** |

## Design

1. **The index is the only source of earlier uses.** It lists each of the firm's operations under the hash of every reference that any declaration
   could select, so no validator's unproven answer takes part, and a declaration needs no new index.
2. **A payment without a use is sent** with its identifiers as keys, and with a checked-through time. That is the time at which the declaration was
   read, not the index's: the index may be past a newer declaration, which the ledger would then not notice. Each payment has at least one key, since
   only an operation with keys is refused after a declaration.
3. **A payment with a use is never sent**, since the ledger may have forgotten that use, or never had its key. Sending it with an early
   checked-through time looked simpler, but pays if the original had no key.
4. **Its unused identifiers are bound by a cancel**, which cannot move money. Otherwise `{UETR}` pays after `{TxId}` was paid and `{UETR, TxId}` was
   reported as settled. The cancel's ID is an unused identifier. With the original's ID, a ledger that had forgotten the payment would answer
   `cancelled` for it ever after.
5. **Only an identifier's first use binds it**, and only to earlier uses. Otherwise a later duplicate could link a failed payment to a paid one, and
   turn a final `conflict` into `possible_duplicate`.
6. **Content only selects the report**, never whether money moves. Equal content needs a common `UETR`, a creation time, or a settlement date with an
   `EndToEndId` to give the original's result. Otherwise next month's rent with a reused ID would be reported as settled.
7. **A group has a generated ID.** Its legs' identifiers make it idempotent.
8. **One `Importer` serves concurrent requests.** They share a view (latest block, declaration, accounts) of `MaxViewAge`, and one lock around the
   index. A stale view is safe, since its checked-through time goes with it. A file of at most 4,096 payments stays in memory.

### A possible duplicate binds by link keys

The first plan bound every hit on the ledger. Walking through an upgrade showed the flaw: a firm with a daily counter imports its second file, gets
only possible duplicates, declares `unique-per-date` as the message says, and finds every `UETR` of the file cancelled. A forwarded `UETR` cannot be
changed. Not binding a possible duplicate at all would let `{new UETR}` pay after `{new UETR, paid TxId}`, and binding only "similar" payments is the
old inference again. So that cancel has `ref-` keys. The index lists them under the same hashes, the ledger sees unrelated IDs, and a declaration
voids them. They do not exclude a concurrent `{new UETR}`, which could have come first anyway.

Release 0.5.0 changed both: a link also [consumes the identifiers themselves](../../bugs/payments/sdk-pays-cancelled-uetr.md), and
[ends only when its rule is relaxed](../../bugs/payments/key-rotation-revives-cancelled-uetr.md).

### Returns

A return without an `RtrId` has an ID derived from its original and amount. Two returns with `RtrId`s may share both, so the derived ID cannot be a key of
every return. The first return of an amount takes it as a second key, by the index and by the order in its file. That excludes a concurrent form
without an `RtrId`. A return that loses the key to another `RtrId` is [sent again](../../bugs/payments/concurrent-return-never-settles.md). Refusing every partial
return without an `RtrId` was the alternative, and would have refused files that the standard allows.

### Blinded keys

The index has no secret, and lists keys as blocks have them. A lookup reads the public hash and its blinded form. After a declaration, which may have
changed the secret, it reads one form for each key in the keyring. Otherwise a `TxId` that only a cancel has bound would be lost with its secret
(`TestIdentifiersOutliveTheirBlindingKey`).

### Wrong guesses that tests found

- A payment that matched an old public one only by its terms was reported as settled, and bound by a cancel. No identifier led from that cancel to the
  original, so the next form got `cancelled` for a paid payment. An original that no identifier leads to now never counts as equal.
- Every return is listed under its derived ID, so a later return with an `RtrId` turned the final `cancelled` or `conflict` of the form without one into
  `possible_duplicate`. Uses after the first one with the derived ID itself are now ignored, and a final result consumes that ID.
- A payment without a settlement date was paid again with today's date, after the firm had declared `unique-per-date`. It now counts for every date
  that had begun by its block. Counting it for all later dates too would stop that value of a daily counter forever.
- The old tests built two forms with the clock's time, which the 12-hour window had hidden. They failed whenever a second passed in between.

## Measurements

Four validators and the command shared a 32-core machine with a load average of 20 to 200, each process with `GOMAXPROCS=4`. The old and the new
importer ran alternately on files of 100,000 CSV rows. Times are in seconds.

| Step | Before | After |
|---|---|---|
| First import | 2.1, 2.4, 4.8 | 6.3, 7.0, 7.2 |
| Dry run of a second file, which indexes the first | 2.5, 3.8, 4.3 | 2.1, 3.2, 2.9 |
| Repeat of the first file | 3.5, 5.3, 5.9 | 1.8, 3.5, 2.6 |

A repeat no longer asks a validator. A first import is slower, at about the rate that the default load quota allows when each key costs 640 of load, as it
did in these runs. Once the ledger charged a key only its volume, a first import took 2.3, 2.6 and 2.6 s, against 1.8, 1.9 and 2.2 s before. A row
without a key would be cheaper still, but would not exclude a concurrent transaction that has its `id` as a `TxId`.

`BenchmarkSinglePaymentRequests` gave 5,585 and 5,374 requests/s, and `Client.Submit` alone 5,831 and 5,362 on the same in-process network, so that
network is the bound. In its profile a request took about 38 µs of CPU to validate, 22 of them in `FindUses`, 24 µs in the index's update, and 25 µs to submit.

## Limits

- A payment that returns with none of its identifiers is paid. Nothing can tell it from a new one.
- An operation whose plain ID is a `TxId` excludes a concurrent import of that `TxId` beside a `UETR` only by its [alias](chosen-ids-and-keys.md#the-id-alias).
- A public payment of protocol 1 or 2 with a `UETR` has its `TxId` in no block. Without its machine's journal it is paid again if it returns a week later
  without that `UETR`: `TestKnownIssuePublicPaymentOfProtocolV2IsPaidAgainAWeekLaterWithoutItsUETR`. Any later payment of its amount could be it.
- The block of a public payment from an earlier release has no details. So another customer's payment with the same `TxId`, terms, memo and creation time is
  reported as that payment, and a partial return without an `RtrId` stays a possible duplicate of itself. The opposite answers would be wrong for every unchanged
  repeat, and for a second return: `TestKnownIssuePublicPaymentOfAnEarlierRelease...` and `TestKnownIssuePublicPartialReturn...`.
- A cancel's keys cannot be read without the encryption key of their time.
