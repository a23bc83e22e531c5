# An SDK paid a UETR that the import had cancelled

An independent test of the SDKs, by a model, found it in release 0.4.0 (`sdk-pays-cancelled-uetr`). A paid `TxId` returned with a new
`UETR`, and got `possible_duplicate`. A program then paid under that `UETR`.

**Cause.** The link consumed only `ref-` keys, so that the file could still be paid after a declaration. Only the index follows those.

**Fix.** A link keeps its `ref-` ID, and has the real identifiers as its keys. If it becomes void, the payment takes a derived substitute
for each of them, and keeps the `UETR` in its details. Weakening the manual was the other option. A void link costs that payment its `UETR`
as the operation's ID.

**Test.** `TestUETROfAPossibleDuplicateStaysUnpaidUntilItsTransactionIDMayRepeat`,
`TestPaymentWhoseUETRAVoidLinkHasConsumedIsPreparedAndPaidOnce`.
