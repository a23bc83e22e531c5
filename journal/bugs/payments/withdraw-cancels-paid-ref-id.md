# A late withdrawal made a paid ID in the form of a link key read `cancelled`

Case: `withdraw-cancels-paid-ref-id`, found by an independent test of the withdrawal's fixes, by a model. Release 0.4.0 has it too.

An ID of `ref-` and 32 characters paid. After the ID retention, `prepared withdraw` cancelled it, and the SDKs and the API said `cancelled`.

**Cause.** `hidePaidIdentifiers` counted every identifier in the form of a link key as unpaid. The second attempt of a return has such an ID too, and must stay
cancellable while its lookup key is paid.

**Fix.** Such an identifier is paid if it is the ID of the operation that has paid.

**Test.** `TestLateWithdrawalCancelsNoPaidIDInTheFormOfALinkKey`.
