# Unknown content of a payment file must be named

## Problem

0.3.0 guessed from word lists whether an unknown column, title or envelope element said not to pay: 468 lines with 37 regular
expressions for columns, and eight more expressions for test marks. It failed in both directions. It paid `State` = `REVERTED`,
`zahlen` = `nein`, `decision` = `Block trade` and a SWIFT `TransmissionReport`, and refused `instruction` = `not provided` and any
envelope with an RSA signature, whose 344 bytes exceeded a limit of 200.

## Options

None of the rejected options was built; each fails on the example given.

| Option | Verdict |
|---|---|
| Extend the lists | Each earlier extension had a counterexample, and they know only English |
| Refuse unknown content, and keep the lists for named columns | The lists' false refusals would then have no remedy |
| Accept an unknown column whose cells are all empty | An empty `approved_by` means that nobody has approved |
| Name envelope elements by their local name | `Message/SenderReference` occurs in an instruction and below `TransmissionReport` |
| Let a path cover its subtree | That is a wildcard: `/File/Header` would cover a later `/File/Header/Hold` |
| Compare titles exactly | A title with the export's date would need a new profile daily. Numbers match any number instead. |
| Check only elements with text | `<Test/>` and a wrapper `<Rejected>` have none |
| **Refuse whatever is not named, and print the profile's line** | Chosen |

One message lists all unknown names of a kind, up to 200, with the profile's present ones, since a network's envelope has
dozens of elements. A test decodes the printed line as TOML and reads the file again with it.

A required column that is absent refuses the file: an export that has lost its status column is not approved.

What a network defines stays, and no rule overrides it: test BICs, SWIFT's pilot services, `TstCode`, and the report and copy
forms of Alliance Access. Otherwise the message would advise the user to ignore `TransmissionReport/NetworkDeliveryStatus`.

## A trailing delimiter

A header row may end with a delimiter that the rows lack. Accepting either count in each row was my first design, and is wrong:
under `amount,note,id,memo,` the row `12,50,n,inv-1,` would pay 12 with the ID `n`, among rows that are read correctly. So
the first row fixes the count for all.

## Limits

An ignored column that says "do not pay" is paid. A title with a month's name needs an entry for each month. A list of names
of test services remains for the known elements `BizSvc` and `ClrSys`, where it can only refuse.
