# XML was decoded twice, and ordinary files were refused

Cases: `byte-order-mark-garbles-names`, `ordinary-files-refused`. Found by independent tests of the importer, by models.

A pacs.008 that declared ISO-8859-1, and was saved as UTF-8 with a byte order mark, showed the payee "JÃ¶rg". The source decoded it by the mark, and the XML decoder again by the
declaration. So did each further declaration in a file of joined documents. A file is now decoded once, and a mark overrides the declaration. Joined documents of different encodings are
refused, and so is UTF-16 without a mark, now with a message that says so.

| Refused file | Cause | Fix |
|---|---|---|
| pacs.002 with two `OrgnlGrpInfAndSts` | The reader kept one | Each answer takes `GrpSts` from the group that its `OrgnlGrpInf` names, and from none if that is unclear |
| CSV that ends in Ctrl-Z | The byte was a row, or part of the last memo | The source drops it |
| A memo whose second line is `1, 2, 3, INV/2027` | Any `A/B` counted as the account of a swallowed row | Its firm must be one that the row names |

Tests: `TestXMLIsDecodedOnce`, `TestOrdinaryCSVEndingsAreAccepted` and `TestEachAnswerTakesTheStatusOfItsOwnGroup` in `internal/backoffice/paymentfile`.
