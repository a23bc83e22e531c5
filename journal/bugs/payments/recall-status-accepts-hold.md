# A pacs.002 about a recall settled the recalled hold

Cases `recall-status-accepts-hold` and, for a pacs.028 about a recall, `unanswered-recall-reported-settled`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** A payee's hub acknowledged a camt.056 with `ACCP` and the payment's `UETR`. The hold was accepted. `RJCT`, which
refuses the recall, released it.

**Cause.** Nothing read `OrgnlMsgNmId`, the only element that tells a status of a recall from one of its payment.

**Fix.** `checkOriginalMessage` has an allow-list for each message that refers to another: pacs.002, pacs.004 and pacs.028. It reads
the name in the transaction, in every group that may apply, and else in the business header's `Rltd`. A deny-list of camt.056 lost,
since a status of a pacs.003 or pacs.004 has the same effect. A return may name camt.053 or camt.054, from which a payee learns of a transfer.

**Cost.** A hub that puts the recall's name into its pacs.004 now gets 422.

**Test.** `TestOnlyAPaymentCanBeTheOriginalMessage`. `TestEveryElementIsTreatedAsDocumented` now covers pacs.002 and pacs.028.
