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
