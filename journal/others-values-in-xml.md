# Another firm's values in `holds.xml` and camt.053

All three cases were found by independent tests of the reports, by a model.

`sixth-decimal-blocks-xml`: one payment of 0.00000001 in a currency with 8 decimals failed `holds.xml` for every hold, and each later camt.053 of
the account, because ISO 20022 allows 5 decimal places. Such amounts are now rounded down, and the file states the exact value beside them.
Rounding each entry alone would not add up to the closing balance, so an entry books the change of the rounded balance. Amounts that fit
are unchanged. Cost: a reader that ignores the additional information is off by less than 0.00001 in any amount or balance.

`long-fraction-invalidates-xml`: libxml2 refused both files for a payer's time that ended in `59.` and 20 nines. The schema check allowed any
number of digits. A time with more than 12 now goes to the supplement.

`holds-xml-drops-remittance`: a hold's memo, even an empty one, replaced its stated `RmtInf`, so a screening system saw other text than the statement
booked. Both files now write remittance data with one function.

Tests, in `internal/backoffice/report`: `TestHoldWithASixthDecimalIsListedWithItsExactAmount`, `TestCamt053WithASixthDecimalAddsUpAndStatesTheExactAmounts`,
`TestTimeWithALongFractionGoesToTheSupplement` and `TestRemittanceOfAHoldStaysBesideAnyMemo`.
