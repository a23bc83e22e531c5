# A pacs.028 reports a settled return as a possible duplicate

Case `settled-return-stays-pending`, found by an independent test of the gateway, by a model. The request had the
references of the return's own pacs.002: its `RtrId`, and the `UETR` of the returned payment.

Those were read as the identifiers of a new pacs.008, which the return does not have. A return is now found by its
`RtrId`, and the other references are compared with its original. One without an `RtrId` is found by its original and
its `MsgId`. The original alone is not enough, since the return that is asked about may be a second one that was lost.

Cost: one more lookup for each transaction. Test: `TestStatusRequestComparesEveryStatedValueOfAPaymentOrAReturn` in
`internal/gateway`.
