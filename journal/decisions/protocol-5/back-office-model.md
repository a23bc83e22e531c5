# The back office's model runs in virtual time

## Problem

The importer's earlier model used sockets, real time and a block every few milliseconds. A seed did not repeat a failure, and its checker
shared the importer's idea of which forms are one payment.

## Design

`test/simulation/backofficemodel` runs the real importer, index, client, API server and ledger inside `testing/synctest`, over connections in memory.
Only consensus is replaced, by the sequencer of `apitest`. A month of retention passes in no time.

A history has 30 steps: imports of CSV, pacs.008 and pacs.004 files on several machines, as transfers, holds or groups; imports that are
validated or prepared now and submitted later; repeats and new exports; days without activity, pruning with and without history segments; new
machines; declarations and new encryption keys; and answers to holds. Two in five histories start under protocol 4, with payments in the form
of release 0.3.0, one of which is in flight at the activation. One validator withholds or refuses batches and commits them later, replays old
answers, or answers with nothing.

The checker reads only blocks and reported results, and has its own list of what each declaration makes unique.

1. No payment moves or reserves money if an earlier one shares an identifier under the present declaration.
2. A payment that is reported as settled or held is so, at the reported position.
3. After a final result, no payment with one of its identifiers pays, until the declaration changes.
4. A payment is not reported as failed if it has paid in another form.
5. A payment with new identifiers settles, unless blocks were lost with their history.

The first version was not deterministic: the client's retries have jitter, which moved the creation times of later files by a second, and in
one of 100 seeds changed a result. Each command now takes exactly 40 virtual seconds. Signatures' nonces and the order within a block stay
random, and no result depends on them. 300 seeds, each played twice, gave equal steps and results.

## What it found

| Finding | Fix |
|---|---|
| An operation of release 0.3.0 that was in flight at the activation paid a used identifier again, in about 2% of the histories | Protocol 5 refuses a precondition. |
| A return's `RtrId` repeated the hidden `TxId` of an old public payment, in 1 of 1,200 | Returns also search the hidden uses. |
| By reading, while the checker was written: such a payment was exported again without its `UETR`, just after its firm declared its `TxId`s unique per date | It counts for every date that had started by its block. The checker now covers this. |

Two reports were errors of the checker: a payment rightly keeps its own rejection when another one has paid with its `TxId`. The blinding of
keys caused no double payment. After the fixes, 3,000 fresh seeds (200000 to 202999) passed, in 7 minutes on four cores.

## Whether it can fail

The first generator only varied earlier payments at random. It passed 1,200 seeds, and yet missed two of six planted bugs in 60, since its
forms seldom raced and were seldom equal. It now also imports equal forms of one payment, in sequence or as a race.

| Planted bug | Failing seeds, first generator | Now |
|---|---|---|
| Payments carry no keys | 1 of 60 | 21 of 60 |
| The index ignores the details | 5 of 60 | 11 of 60 |
| No cancel binds the unused identifiers | 0 of 60 | 7 of 60 |
| The ledger ignores the checked-through time | 0 of 60 | 5 of 60 |
| A gap in the index is ignored | 4 of 60 | 11 of 300 |
| Hidden uses are ignored | 1 of 60 | 4 of 300 |

## Not covered

Old index files and journals, `prepared withdraw`, answers by file, the commands that pay one `--id`, and an override flag. A history segment
of the firm's own validator is trusted, as in the product.
