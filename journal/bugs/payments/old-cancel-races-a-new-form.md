# An old file said `cancelled`, and another machine paid its new form

Found by seed 43118 of the back office's model, and confirmed on real processes with a retention of 15 s.

**How it showed.** A `TxId` is cancelled. After the retention period, its file is imported for the first time, and says `cancelled`. Another machine pays
the payment with a `UETR` and a new date.

**Wrong guess.** The first entry here took it for a race, in which the copy was recorded but failed no precondition, and proposed a rule of protocol 4.
The ledger has recorded the alias of a cancelled copy since protocol 3, and the bug needs no race.

**Cause.** The copy had the file's creation time, so the ledger refused it as too old. The import reported `cancelled` regardless if the payment had only
one identifier, although a later form can add another. No block related the payment to the cancel, and a cancel alone binds nothing after the retention period.

**Fix.** The copy for a cancelled ID takes the time of the latest block if the file's is too old, as the copy for a paid ID already did. No failure is final
if its copy is refused. The index now relates the old file to its copy only as unclear, so such a cancel ranks with the unclear failures of other forms.
Without that, the first attempt changed `cancelled` to `conflict` once a form with a public memo had been imported.

**A regression.** Seed 53634 of `TestModelWithVariations` showed that the refused copy had hidden another fault. A payment was paid under its `TxId`, and a copy recorded its `UETR`. Both IDs
were cancelled, the first once it was forgotten. An old file with that `UETR` but not that `TxId` found only the copy, took the later cancel for its outcome, and said `cancelled`. A use of an ID
that follows a conflict no longer answers for it, so that file is invalid: `TestLaterCancelOfAForgottenIDDoesNotDenyItsPayment`.

**Cost.** The payment counts as created at that import. For 6 days, the next payment of a series with its `TxId`, `EndToEndId` and amount is a `conflict`,
even with a `UETR` and another remittance text. A repeat of the old file may send another copy. Protocol 1 has no such copy, and says `pending`.

**Tests.** In `internal/backoffice/importer`: `TestCancelOfAnOldFileBindsItsNewForm` and `TestCancelOfAnOldFileAndItsConcurrentNewFormExcludeEachOther`.
`TestCancelledUETROfAnOldFileBindsItsTransactionID` replaces a test that expected `pending` for a payment with two identifiers, whose copy was refused.
