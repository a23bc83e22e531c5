# ISO 20022 elements, in and out

## Problem

Release 0.1.0 decoded a dozen elements of pacs.008 into a struct, and `encoding/xml` dropped the rest in silence. A
`SttlmTmReq` for midnight settled at noon, a pacs.009 beside a pacs.008 was skipped with exit status 0, and tomorrow's date
was accepted from 10:00 UTC. Parties and references never reached the payee. Adding the reported elements to the struct
would have left the next one.

## Reading

The reader now builds a tree and checks it against a table of all elements (`iso20022/schema.txt`). Validating with the XSD
was rejected: it needs a C library and a schema per version, and refuses files for values that change nothing, such as a
name of 141 characters. Comparing the schemas of versions 02 to 13 with version 08 gave about twenty further elements, among
them two more deadlines (`XpryDtTm`). The documented table is the test's input, so the two cannot drift apart.

Some choices were close:

| Element | Choice | Reason |
|---|---|---|
| `IntrmyAgt1` without `InstdAgt` | Refused | It is the next agent, so 0.1.0 paid the wrong one. Paying it now would turn files that 0.1.0 has paid into conflicts. |
| `ClrSys`, `SttlmMtd` `INDA` and `INGA` | Accepted | Three of the six published samples have them, and they change neither accounts nor time |
| A settlement date in the past | Accepted, with a note | Yesterday's file must be repeatable after a crash |
| Deadlines | Honoured with a margin | A batch stays valid for 30 s after its last copy is signed |
| Text in the envelope | Accepted if short | Bulk files have transport headers. Long text may be an encoded message. |

The start of a date cannot use the rule for creation times, UTC+14, which is the earliest reading: here the latest is safe.
UTC-12 would refuse today's file until noon in Europe. The default is the later of UTC and the zone of `CreDtTm`.

Of 145 machine-made variants of a CSV file, a pacs.008 file and an agent file, none was misread. Two ordinary forms are
refused with their cause, as before: lines that end in a bare carriage return, and amounts with an exponent.

## Writing

Details come from another firm, and one invalid name would make the payee's whole statement invalid. So the same table
checks each subtree before it enters camt.053, and all that fails or has no element there goes to `SplmtryData`. A test sends
a transaction with every element, and finds each value in a statement that `xmllint` accepts.

Open holds are not `PDNG` entries. iso20022.js 0.0.15 does not read an entry's status, and would book them.

**Wrong guess.** A valid version 08 statement is not enough for the two parsers that were tried. iso20022.js throws without
`TtlNtries` and `Acct/Svcr`, and on an agent that has `BICFI` and no `Othr`; it reads names only at `Dbtr/Nm`, where
version 02 has them. camt-parser follows version 08, and reads no debtor. The statement now has those optional elements, and
`--camt-version 02` exists for the names.

## Test marks

A file with `BizSvc` `TEST` settled, because only one spelling of a flag in the envelope was known. ISO 20022 has no test
indicator, so each network has its own. A search of public samples and descriptions confirmed these:

| Network | Mark |
|---|---|
| Fedwire | `AppHdr/BizSvc` is `TEST` |
| SWIFT FINplus | The service name has a suffix: `swift.finplus!pc`, `!pf`. It is in the envelope, not in the message. |
| SWIFT addresses | The BIC's eighth character is `0`. STEP2 samples have such senders and receivers. |
| STEP2, DIAS | `TstCode` is `T` |
| X12 and X9 envelopes | A usage or test indicator `T` |

The `!x` and `!pu` suffixes, the ebMS test action and words such as `UAT` or `sandbox` are from memory. A list of exact
spellings would miss the next network, so names and values are matched by kind, and a test flag marks a test unless it says
production. A false refusal costs one edit, and a miss costs money. References, names and remittance text are never marks.

## Files that banks send

The samples are the distinct pacs.004 and pacs.008 files of five public repositories (iso20022-cbpr-ur, mx20022, pacs008,
fednow20022, and Ballerina's iso20022-to-swiftmt), with an agent file that lists each of their agents.

| Files that pass their published schema | Count | Read by 0.2.0 | Read now | Still refused |
|---|---|---|---|---|
| pacs.004 | 20 | 5 | 17 | 2 copies for information; 1 without transactions |
| pacs.008 | 78 | 69 | 69 | 4 copies; 2 cover payments; 2 without `UETR` and `TxId`; 1 with an agent that has no identifier |

Every return that is read, 20 with the invalid files, also settled once against a payment with its references, after its
currency and date were replaced. A walk of every path of the schemas of versions 02 to 14 found two that the table refused,
both of version 02.

`SttlmAcct` and the account of a settling agent were refused. They can only change the settlement if they name an account of
this network, so now only that is checked. A pacs.008 with only an `EndToEndId` stays refused: an ID derived from it would
pay again when the next export adds a `TxId`.

Of 148 machine-made variants of five files, none was misread.

## Speed

`encoding/xml` took 6.5 s of the 10.5 s that 200,000 transactions needed for validation. The reader now only finds each
transaction's end tag, and up to eight decoders parse the texts. A tokenizer of our own would save more CPU time, but would be
a second XML parser to trust. Identities are computed in parallel too, the spool is decoded on its own goroutine, and the
collector's target is doubled. These were measured only together.

| 200,000 transactions with parties, three alternating runs, 32 cores with a load average of 30 | 0.2.0 | Now |
|---|---|---|
| `load_per_second` 64 MiB | 15,300, 16,200, 17,000/s in 164 MB | 23,500, 25,700, 21,400/s in 222 MB |
| The default, 12 MiB (one run) | | 11,000/s |

**Wrong guess.** The import was thought to be bound by its CPU alone. Such a payment costs about 880 bytes of load, so the
default quota admits 14,000 a second, and nothing is sent until the whole file is valid.
