# Another firm's values in `holds.xml` and camt.053

All three cases were found by independent tests of the reports, by a model.

`sixth-decimal-blocks-xml`: one payment of 0.00000001 in a currency with 8 decimals failed `holds.xml` for every hold, and each later camt.053 of
the account, because ISO 20022 allows 5 decimal places.

| Option | Result |
|---|---|
| Round down, and state the exact value in a text field | Release 0.3.0. A program reads only the amount, and books or screens a false one, off by less than 0.00001. |
| Write the exact amount against the schema | A validating reader refuses the whole file, without the cause. |
| Forbid currencies with over 5 decimals | Existing chains have them, and tokens with 6 or 8 are common. |
| **Never state a false amount** | Chosen. `holds.xml` omits that hold and names it, so the others can be screened; unanswered, it expires and moves nothing. A statement must add up and can omit nothing, so it is refused, and the message names CSV. |

The cost: a payer of such a currency can make an account's camt.053 unavailable until its balance fits again. No camt.053 can be both valid and true for that account.

`long-fraction-invalidates-xml`: libxml2 refused both files for a payer's time that ended in `59.` and 20 nines. The schema check allowed any
number of digits. A time with more than 12 now goes to the supplement.

`holds-xml-drops-remittance`: a hold's memo, even an empty one, replaced its stated `RmtInf`, so a screening system saw other text than the statement
booked. Both files now write remittance data with one function.

Tests, in `internal/backoffice/report`: `TestHoldThatPacs008CannotStateIsOmittedAndBlocksNoOther`, `TestCamt053RefusesAnAmountWithASixthDecimal`,
`TestTimeWithALongFractionGoesToTheSupplement` and `TestRemittanceOfAHoldStaysBesideAnyMemo`.
