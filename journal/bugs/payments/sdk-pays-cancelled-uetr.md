# An SDK paid a UETR that the import had cancelled

An independent test of the SDKs, by a model, found it in release 0.4.0 (`sdk-pays-cancelled-uetr`). A paid `TxId` returned with a new
`UETR`, and got `possible_duplicate`. A program then paid under that `UETR`.

**Cause.** The link consumed only `ref-` keys, so that the file could still be paid after a declaration. Only the index follows those.

**Fix.** A link keeps its `ref-` ID, and has the real identifiers as its keys. If it becomes void, the payment takes a derived substitute
for each of them, and keeps the `UETR` in its details. Weakening the manual was the other option. A void link costs that payment its `UETR`
as the operation's ID.

**Test.** `TestUETROfAPossibleDuplicateStaysUnpaidUntilItsTransactionIDMayRepeat`,
`TestPaymentWhoseUETRAVoidLinkHasConsumedIsPreparedAndPaidOnce`.

## The fix made the ledger prove `cancelled` for a UETR that then paid

An independent test of that fix, by a model, found it (`linked-uetr-cancelled-then-pays`). Once the ledger has forgotten the `TxId`, a link
executes as a cancel. The SDKs reported that, also after the payment had settled under its substitute.

**Fix.** A cancel with a link key proves no failure. Its state is `duplicate`, a submission that meets it fails with `ErrLinkedIdentifier`, and
`status` follows the substitute. Keeping the `UETR` cancelled lost, since it breaks the manual's remedy for restarting `TxId`s. A link in two
operations would serve old SDKs too, but a crash between them leaves a link without its original.

**Cost.** A submission that meets a cancel reads that cancel, unless it has only a generated ID. If that block is pruned, a `duplicate` of it is
pending. The SDKs of release 0.4.0 still said `cancelled`, until [protocol 6 refused such a submission](receipt-of-a-linked-identifier.md).

**Test.** `TestSDKReportsNoFailureForALinkedUETRThatPaysAfterADeclaration`, `TestStatusFollowsALinkedUETRToItsPayment`, `id_alias.test.ts`.

## A possible duplicate in another spelling got no link

The same test found it (`respelled-duplicate-is-not-linked`). None of its identifiers led to the original, so its `UETR` later paid alone. Its
link now has the original's spelling as a key. A link with its own spelling would lead nowhere, and give a final `conflict`.

**Test.** `TestUETRBesideARespelledTransactionIDStaysUnpaidUntilThatMayRepeat`.
