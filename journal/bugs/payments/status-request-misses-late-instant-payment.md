# A correct pacs.028 about a late instant payment stayed PDNG

An independent test of the fixes of the importer and the gateway, by a model, found it before any release
(`status-request-misses-late-instant-payment`).
The request stated the right `OrgnlCreDtTm`.

**Cause.** That was compared with the operation's time, which the import moves before the deadline of a late payment, or takes from a generated
`TxId`. The details do not keep `CreDtTm`, and adding it would change the bytes of a retry.

**Fix.** For an expired payment the operation's time is only a lower bound, and for a generated `TxId` it is not compared. Two other correct
values also gave `PDNG`: an `InstdAmt` with the settled amount, and a part of `PmtTpInf` from the group header.

**Cost.** A part of `PmtTpInf` that the payment's own lacks is not compared.

**Tests.** `TestStatusRequestFindsAPaymentWhoseOperationHasAnotherTime`, `TestStatusRequestMayCopyValuesThatTheDetailsLack`.
