# CSV files that were paid otherwise than their author meant

Found by independent tests of the importer, by models. Each check was a list of known forms, and each list had gaps.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `grouped-amount-loses-cents` | An unquoted `1 234,50` paid 1234.00 with the memo `50` | Only plain digits counted as a whole amount | The check uses the amount parser. It also covers an `id` column between `amount` and a last optional one. |
| `when-to-pay-columns-ignored` | A row with `effective_date` next month was paid at once | Names had to equal a list entry | Names match without units and punctuation, and by parts. Ignored cells are judged by value too: a future date, or a status such as `rejected`. |
| `commented-row-is-paid` | `# inv-1001,...` was paid again, as `# inv-1001` | Any printable text is an ID | A row that starts with a comment marker is refused |
| `spreadsheet-changes-accepted-id` | `$1003` came back as `1003`, and was paid again | No form for formulas, currency signs or timestamps | Those forms, and durations, fractions and error values |
| `tomorrows-row-settles-today` | A row dated tomorrow settled after 10:00 UTC | The only time checked was the reading at UTC+14 | The row must also have begun in `--time-zone` or the machine's zone. The creation time is unchanged, so repeats still match. |

Skipping a commented row was rejected: `#1001` is a common order number, and its payment would be lost silently. The refusal does not advise another ID either, which
would pay an earlier row twice; it advises another first column. The name `state` alone is accepted, since addresses have it; its values decide.

30,000 generated IDs went through Gnumeric and LibreOffice. That showed forms which the first fix missed, such as `12e1230`, `12.Jan` and `30:123`.

A second run, with IDs that were generated from the tokens of dates, showed that a list of converted forms cannot be complete: of 150,000, the
programs changed 9,319, and 721 of those were accepted, among them plausible ones such as `MAR-204530`. So the rule is now reversed for an ID that has
only digits, months, weekdays and the symbols of numbers: it is refused unless it has one of a few stable shapes, such as `2027-000123`. Of 600,000
IDs the programs changed 37,787, and none of those is accepted. That covers their English locale; Excel was not run. 45% of that
sample is refused although neither program changed it, since the sample consists of such tokens.

The independent test of these fixes also had rows paid early under `20270301`, `01-Mar-27`, `when`=`01/03/2027` and `pay`=`no`, and had
`credit_days`, `instrument`=`Draft` and `freight`=`Paid` refused. Names are now split into words. A column whose words say only when to pay may hold only
times that are certainly past, and a flag for paying or skipping is read as one. In other columns, a date without separators or a century counts if it
is less than two years ahead and the name is not that of a reference. A note in free text or a flag in another language still passes
(`TestKnownIssueInstructionInAnUnknownColumnAndFormIsIgnored`): only a refusal of every unknown column would stop those, and nearly every export has one.

Cost: some files that passed are refused, each with a step that works. A machine whose zone is behind that of the file's author needs `--time-zone`.

Tests: `misread_test.go` and `ignored_columns_test.go` in `internal/backoffice/paymentfile`.
