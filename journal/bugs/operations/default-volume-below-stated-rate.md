# The default volume allowed 29 instant payments a second

Case: `default-volume-below-stated-rate`. Found by an independent test at the limits, by a model.

**How it showed.** The manual promised each of 120 firms 120 payments a second. An instant pacs.008 costs 1,600 of its 47,212 B/s.

**Cause.** The default disk budget assumed plain transfers in batches.

**Fix.** It [follows the most costly kind](../../decisions/storage/default-volumes.md), and `genesis create` prints each kind's rate.

**Tests.** `TestDefaultVolumesCarryTheDesignRateOfEveryKindOfPayment`, `TestStatedPaymentCostsAreThoseOfThePrograms`,
`TestSizingPageStatesThePaymentCostsAndTheDefaultRates`.
