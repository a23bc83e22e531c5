# A generated ID and an imported TxId with its text both paid

An independent test of the commands and SDKs, by a model, found it in release 0.4.0 (`generated-txid-pays-twice`). A pacs.008 with a `UETR`
had a stored generated ID as its `TxId`. `transfer --id` then paid again, and `cancel` said `cancelled`.

**Cause.** A generated ID can be neither a key nor have an alias, and the commands skipped their search for it.

**Fix.** While that ID can execute, the import uses it as the payment's ID, with its time, and the `UETR` as a key. The commands search for
a stored generated ID too. Refusing such a `TxId` would stop firms that forward payments, and a cancel after the payment leaves a race. It
is refused only beside both a `UETR` and a unique `EndToEndId`, for which no key is left.

**Test.** `TestTransactionIDInTheGeneratedFormExcludesTheOperationWithThatID`,
`TestDatedOrGeneratedTransactionIDIsNeitherPaidAgainNorCancelled`.
