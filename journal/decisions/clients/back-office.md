# Back office

Figures are from four validator processes on a 32-vCPU AMD EPYC guest that other work kept busy. The benchmarks are in
`cmd/wickerline/backoffice_benchmark_linux_test.go`. Unless stated, each figure is one run.

## Never paying twice

This is the design of the first release. [payment-identity](payment-identity.md) says where it fell short, and
[history-index](history-index.md) why the index left bbolt.

A local journal of imported rows would be lost with its machine, and unknown to a second one. The ledger already gives
each ID one outcome and refuses operations older than its memory, so the import keeps no state. That holds only if the
ID and the creation time depend on nothing but the file, which ruled out four convenient options:

| Option | How it pays twice |
|---|---|
| `--created-at`, or the import's clock | A month later the ID is forgotten and the time is fresh |
| `--id-field` for pacs.008 | Another field is another ID, at once |
| `--date-order` | 02/01 read as 2 January, and a month later as 1 February |
| `--time-zone` | A later reading of the same text can outlive the ID's record by hours |

Times without a zone still need a rule. UTC would put a fresh file from Tokyo in the future, so they are read at UTC+14.
`--decimal-separator` is safe: another amount under the same ID is a conflict.

A refused or pending row is `PDNG` in pacs.002 and never `RJCT`, because an earlier import may have paid it.

**Wrong guess.** The first version told repeats by the receipt's repeat flag. The API answers a known ID with the
original's receipt, which has no such flag, so the tests counted no repeats. A row is now a repeat if its height is at
or below the chain's height when the import started.

## Import speed

Validation writes the payments to an unlinked temporary file, and submission reads that. The file is parsed once, and
cannot change between the two. At most 32,768 payments are in flight.

| One million payments, validation and results file included | Rows/s | Peak memory |
|---|---|---|
| CSV | 123,000 | 121 MB |
| CSV again, after a kill at half way; exactly one million paid | 89,000 | |
| CSV, with the import and all four validators on two cores (data in memory) | 66,000 | 123 MB |
| pacs.008 of 577 MB (data in memory) | 26,000 | 129 MB |

pacs.008 is bound by `encoding/xml`, whose tokenizer takes 60% of the reader's CPU. Decoding by hand could gain less than
a factor of two, and was not built.

## Spreadsheet forms

Of 189 machine-made variants of two CSV and two pacs.008 files, none gave a wrong amount, date or account. Lines that end
in a bare carriage return were read as one header row and no payments; that is now an error which says so. Amounts in
scientific notation stay refused, since a spreadsheet rounds them, and the message now names the cause. `15,000` JPY is
refused as ambiguous although only one reading is likely. A spreadsheet that turns the ID `007` into `7` cannot be
detected afterwards. The first version warned about such IDs and paid; a warning in a batch job's output protects nobody, so
they are now refused unless `--allow-numeric-ids` is given. Normalizing `007` to `7` was rejected: it would merge distinct IDs,
and cannot undo rounding.

## Where the index lives

An index on the validators would cost every one of them a write per entry, and a client could not tell whether an answer
was complete. On the firm's side it is built from whole verified blocks, so it is complete, and validators only serve
blocks. The price is that each firm reads all members' transfers. Only this design was built. It uses bbolt, whose file
lock lets commands take turns; every entry stores the balance after it, so a statement's opening balance is one seek.

| Chain data in memory | Time |
|---|---|
| Statement of 100,000 entries on a chain of 10 million transfers, index current: CSV, camt.053 | 0.36 s, 0.65 s |
| First catch-up over those 10 million transfers | 18 s |
| First catch-up over 1 million transfers that are all the firm's | 4.0 s; the index takes 170 MB |

So a statement is fast only if `wickerline index --follow` runs, or the index was used recently.

Peak rate, with four firms importing 500,000 payments each, alternately without and with a follower on every validator,
all on one machine: 305,000, 318,000 and 327,000 transfers/s without; 262,000, 321,000 and 289,000 with. The medians
differ by 9%, and the pairs by -1% to 14%. The followers' own CPU competes with the validators here.

## Notifications

At 4,000 transfers/s, `wickerline watch` printed a credit 7.7 ms (p50), 14 ms (p99) and at most 22 ms after the block's
time. That time is the proposal's, so the delay after the commit is smaller. Receipts in the stream are optional, since
each repeats the commit certificate: 64 bytes for each of at least 81 of 120 validators, before base64.
