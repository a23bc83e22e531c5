# When two payments are the same

## Problem

Release 0.1.0 left duplicates to the ledger: one outcome per ID, compared byte by byte. Three pairs of files, run against
that release, showed that this is not what a firm means by the same payment.

| Second file | Result |
|---|---|
| `TxId` 1 again, for another customer, with the same amount and remittance text | `ACSC`, unpaid: the operations were identical |
| The same payment, with a `UETR` added | Paid twice: the ID had changed |
| The same payment, with `CreDtTm` 5 s later | `RJCT`, paid: the creation time is content |

A `UETR` that returns with a new date after the retention period was paid again too. Private details fix the first case by
themselves, since the customer is now content, and make the third worse: any new `MsgId` is now a conflict.

## Options

| Option | Verdict |
|---|---|
| Prefer `TxId` as the ID | Moves the problem to a payment that keeps its `UETR` and gets a new `TxId`, and pays files of 0.1.0 again |
| Consume the second identifier with a `cancel` | Atomic, but doubles the operations, and the same payment without its `UETR` would be reported as cancelled |
| Catch up the index before each import | Complete, but a first import would read a week of all members' blocks, and fail on a pruned chain |
| A local journal alone | Unknown to a second machine, and lost with the first |
| The ledger for outcomes; a journal and the index, as it is, for finding candidates | Chosen |

The journal holds no outcomes. Recording them would be a second pass of random writes, and would still be missing after a
crash. Within the retention period the ledger has them; after it, the file is refused. A payment that the journal knows is
submitted under its earlier ID and creation time, so that the ledger decides also while the first copy is in flight.

## A third answer

The same ID, amount and memo a day later is either a new export or the next day's rent. `ACSC` is wrong in one reading and
`RJCT` in the other, so the import answers `possible_duplicate`, which is `PDNG`, and moves nothing. Without a `UETR` or a
settlement date, the line is drawn at 12 hours: above a retry of a nightly job, below a daily series. It is a judgement.

## Forward-dated payments

A file written ten days before its date was too old on that date. The creation time is now the later of `CreDtTm` and the
date's start at UTC+14. No import executes the payment before that instant, and the ledger remembers an ID for the
retention period after its execution, so the ID outlives every time at which the file is accepted. The exception is a file
that 0.1.0 paid early with `--skip-network-checks`; only the index knows that.

## Wrong guesses

- **One lookup per payment is cheap.** A transaction with both identifiers needs to know whether its `TxId` is consumed.
  With `GetOperationStatus`, which confirms an absence with two validators, 200,000 transactions took 89 s and 142 s of CPU,
  against 11 s in 0.1.0. `FindConsumedIds` asks for a thousand at once: 34 s and 33 s of CPU. Its answer has no proof, as no
  absence of an ID has; a validator that hides an ID defeats only this check, not the journal or the index. The
  [review](../testing/review.md) later added a second validator.
- **An unknown ID is pending.** Without a creation time it is `pruned` as soon as the chain is older than its retention
  period, so every such import would have failed after a week. No test on a new chain shows that.
- **Repeats are free.** They cost more quota than new payments: a million took 127 s. Known payments are now read from their
  blocks, which took 73 s, mostly CPU.
- **The index can stand in for the journal.** An entry has its block's time, not its creation time. A file that 0.1.0 had
  paid 13 hours after its `CreDtTm` came back as a possible duplicate on a real 0.1.0 network. The index now only supplies
  other IDs, and the ledger's copy is compared.

## Holds and all-or-nothing files

A transfer to an account that requires holds would be rejected and consume its `UETR`, so the import sends a hold by itself.
The state has no proof that a hold was not accepted, so a later import reads the end from the index.

The ID of an all-or-nothing group is a hash of its legs' IDs. A random one would let a file be retried after
`insufficient_funds`, but then a reported `RJCT` could be followed by the settlement of a copy still in flight.

## Cost

Four validators and the command shared six cores of a 32-core machine whose load average was 90 to 185. Each run had a new
devnet and wrote a results file. Three runs each, alternating except in the second row.

| Import | 0.1.0 | Now |
|---|---|---|
| 1 million CSV rows with memos, under a quota of 8 MiB/s | 14.9 to 24.8 s | 50.2 to 52.0 s |
| The same, after the default quota was doubled | | 28.6 to 30.6 s |
| Its CPU time; its memory | 18 s; 140 MB | 29 to 37 s; 226 MB |
| 200,000 pacs.008 transactions with both identifiers, parties and accounts | 10.5 to 11.6 s | 28.9 to 30.1 s |

The quota alone takes 24 s of a million rows. The journal takes 113 MB for them. pacs.008 is bound by the command's CPU: it
now builds, checks, hashes and encrypts a tree of about 30 elements where 0.1.0 kept a memo. Parsing on its own goroutine,
with a map in place of a search for fields, raised validation from 16,700 to 22,400 transactions/s (one run each). The
submission still decodes and encrypts on one goroutine, which is the next thing to change.

## One identity and one state

### Problem

Used as a payment firm would use it, release 0.2.0 gave these answers. Each now has a test in `importer/state_test.go`, and
each of those failed on that release.

| Steps | Answer |
|---|---|
| Pay with `UETR` and `TxId`. Index on another machine without the encryption key. Import there without the `UETR`. | Paid twice: unreadable details counted as "no `TxId`" |
| After the retention period, import a redated file with a new journal | Paid twice |
| Import a return under the ID of another payment's return of the same amount | `ACSC`, unpaid: the identity had neither kind nor original |
| An all-or-nothing file is rejected or cancelled. Import it singly, or reordered. | `RJCT`, then `ACSC` |
| Return a hold that is still open | The dry run passed, and the ledger consumed the `RtrId` |
| Return by `TxId` a payment whose ID is its `UETR` | "Unknown", with advice to pay it back as a new payment |

Package `identity` now defines a payment once, for files, the journal, the index and blocks. The journal and the index only
supply candidate IDs. The answer for each is the ledger's, and the answers are ranked: paid, perhaps paid, failed, perhaps failed.

### Knowing that a payment is new

| Option | Verdict |
|---|---|
| Use the index as it is, if it exists (the choice above) | Wrong by default on every second machine |
| Let the ledger consume a second identifier | Changes signed bytes, helps no chain of protocol 2, and is forgotten like the first |
| Register each journal on the chain with a cancel, so that a sole journal knows that it is complete | Needs no catch-up, but misses payments of `transfer`, the SDKs and earlier releases. Not built. |
| Catch up the index before each import; with a gap, refuse unless the journal is older than the gap | Chosen first, and [wrong](#pruned-blocks) |
| Refuse whenever the index has a gap | Chosen, although a firm that imports monthly and runs no index must pass the override every time |

The price is the one for which this was rejected before: without `index --follow`, an import first reads all members' blocks
since the last one. The index also records the firm's rejected and cancelled payments, which have no entries, and lists
unreadable ones by accounts and amount until a key decrypts them. An older index gets these keys in one scan; its failed
payments stay unknown, and the journal covers them.

### A failed group

Protocol 3 rejects the submitter's legs with their group. Under protocol 2, and after a cancel of the group's ID, the import
cancels each leg before it says `RJCT`. Reporting `PDNG` instead would have been true, but a clerk could still pay what the
checker cancelled. Consuming a leg with an expired hold would not be permanent and costs no cancel quota, but gives a false
reason. The group's ID now hashes the sorted IDs, so that any machine finds it from a reordered file.

A receipt names no leg, so `AM04` goes to the legs whose account cannot cover its net debit just after the rejection.

### Returns without `RtrId`

| ID from | Verdict |
|---|---|
| `MsgId` and position | A new export pays a partial return twice |
| The original and the amount | Chosen. It is also the second identifier of every return, so adding or dropping `RtrId` is noticed. A second partial return of the same amount in another message is a `possible_duplicate`. |

An answer to a hold needs no identity: the ledger ends a hold once, so each attempt has a random ID, and the result is the
hold's state.

### The model test

`TestModel` draws 40 steps per seed on a real ledger behind the API: imports (plain, atomic, held, prepared, redated,
reordered, corrected, as CSV, with identifiers added or dropped), crashes with batches in flight, returns, answers, cancels,
lost journals, missing and rotated keys, the activation of protocol 3, and jumps of up to eight days. The checker names a
payment by its memo. The schedule of blocks is not deterministic, but every failure so far recurred from its seed.

It found nine faults in the new code after all scripted tests had passed:

| Fault | Fix |
|---|---|
| Cancelling the unused `TxId` of a paid payment made a corrected copy `cancelled` | "Perhaps paid" outranks "failed" |
| A CSV row was submitted under the `UETR` of an earlier form, which left its own ID in no block | Only a payment with details adopts another ID |
| One form was reported as cancelled while another waited for its second signature | Such a form is cancelled first |
| An old file reported a later cancel of its forgotten ID | The position must be that of the indexed payment |
| An old file's cancelled payment stopped the import, because its copy for the index was refused | That refusal is ignored |
| The journal kept only a leg's latest group (1 seed in 2,000) | It keeps all |
| Under protocol 2, the copy of a cancelled payment was built as a hold, which the client refused for its lifetime | It is a transfer |
| A CSV row was `cancelled` on the word of the journal alone, and another machine paid it (1 in 2,000) | Its own ID is cancelled too |
| A cancel of a payment's own ID skipped the check for unreadable payments (1 in 2,000) | Only a settled payment skips it |
| Ignoring the refusal of an old file's copy left its `TxId` in no block. It was `cancelled`, and another machine paid it with a new date and no `UETR` (seed 7310268, 1 in 2,000) | Such a payment is `pending`. Sending the copy with the present time would pay it if a cancel of protocol 1 expired just then. |

The second led to a neighbour: a public memo also hides the `TxId`, so such payments are found by accounts, amount and memo.

Before the last of these was found, 4,000 fresh seeds passed (300000 to 301999 and 400000 to 401999), at 8 seeds a second on four cores.
After its fix, 7320000 to 7321999 passed. Several earlier sweeps of that size had each found one fault, so more are likely.
The suite runs 36. Three of the old faults were put back, before the last two fixes:

| Fault put back | Seeds of 1 to 100 that fail | The first |
|---|---|---|
| Unreadable details count as having no identifiers | 9 | 9 |
| The identity has no kind and no original, and missing details count as equal | 21 | 3 |
| A failed group does not bind its legs | 5; only 2 until half of the seeds began without funds | 16 |

The model lets only one machine have a payment in flight. Two forms with different IDs that are submitted within the same
seconds are both paid; no client can see the other's uncommitted operation. A prepared file would widen that to days, so
`prepared submit` checks the index again.

No small fix exists for the remaining case. A payment has up to three forms (`UETR`, `TxId`, both), and only the form with
both shares an identifier with each of the others, so no choice of one ledger ID covers them: two IDs must be consumed in one
step. A `cancel` of the `TxId` in the same batch would not stop the transfer beside it; a separate one before it doubles the
operations, has a quota of 2 a second, and makes every later file that reuses a counter such as `TxId` 1 a conflict. A
second identifier in the signed operation is sound, and needs a protocol version. Protocol 3 has one: see
[payment-preconditions](payment-preconditions.md).

### Pruned blocks

An old journal was taken as proof that its machine had seen every payment. It has only that machine's imports, so with a
gap in the index a payment from another machine was paid again. The model had not seen it, because it never pruned. Now its odd
seeds do, within and after the retention period, while only some machines follow the chain. On the earlier code 4 seeds of 1
to 300 gave a wrong answer: one double payment, and three payments that were reported as failed and were paid or held.

The journal no longer stands in for blocks. It stores only the time up to which the operator has accepted gaps. Two
neighbours had the same fault: `prepared submit` ignored a gap, and a payment whose own ID was cancelled was reported as
`RJCT` although a missing block could have paid its other form. The first now refuses, and the second is `pending`. Seeds 1 to
400 pass.

## References in statements

A statement showed an accepted hold as the accept: under the payee's random ID, and at another position than the `ClrSysRef`
of the payer's pacs.002. No row of 30,000 screened payments could be matched with a file.

| Question | Options | Chosen |
|---|---|---|
| Which position is a hold's `ClrSysRef`? | The accept's is the booking, but does not exist while the status is `PDNG`, nor after an expiry | The hold's, which never changes. It costs a lookup per accept; `AcctSvcrRef` still names the booking. |
| A stated UETR, and an ID that is another UUID | The statement preferred the ID, while hold lists and returns preferred the stated one, so a pacs.004 built from the statement found nothing | The stated one everywhere. The ID is in `id` and `AddtlTxInf`. |
| An ID of 36 characters that is no UETR | It fitted no reference, so no pacs.004 could name the payment. The command line's own IDs, of UUID version 7, are such. | A `TxId` without the hyphens |
| The position in CSV | A spreadsheet reads `12-5` as a date | Two columns, as in the results of an import |

The further columns slowed a CSV statement from 402,000 to 277,000 entries a second (`BenchmarkWriteStatement`, one run each
on a busy machine).

`test/e2e/businessday` matches both firms' statements with their files after 30,000 screened payments. It takes 78 s on two
cores, 24 of them for `prepared submit`; the load quota charges 6 KiB for each hold with an approval. Writing it showed that a file
above the key's daily limit was paid in part, and that the ledger consumed the IDs of the rest. The import now refuses such a
file. It cannot know how much of the day's limit is left, since no query proves that total.
