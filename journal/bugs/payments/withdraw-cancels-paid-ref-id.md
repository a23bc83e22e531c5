# A late withdrawal makes a paid ID in the form of a link key read `cancelled` (open)

Case: `withdraw-cancels-paid-ref-id`, found by an independent test of the withdrawal's fixes, by a model. Release 0.4.0 has it too.

An ID of `ref-` and 32 characters pays. After the ID retention, `prepared withdraw` cancels it, and the SDKs and the API say `cancelled`. `status` exits with 3.

**Cause.** `hidePaidIdentifiers` counts every identifier in the form of a link key as unpaid.

**Not fixed, and not attempted.** The second attempt of a return has such an ID too, and must stay cancellable while its lookup key is paid. A fix has to tell the two apart.

**Test.** `TestKnownIssueWithdrawalCancelsAPaidIDInTheFormOfALinkKey`.
