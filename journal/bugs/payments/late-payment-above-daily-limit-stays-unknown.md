# A late payment above the key's daily limit got no final result that day

Case `late-payment-above-daily-limit-stays-unknown`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** The ledger checks the key's role before the expiry, and that refusal consumes nothing.

**Fix.** After such a refusal in a block at or after the deadline, the gateway cancels the payment's identifiers. A cancel from the deadline on is reported
as `AB03`. Changing the ledger's order lost, since it would not help under protocol 5.

**Cost.** One more block. A search or a pacs.028, which states no deadline, reports the cancel as `DS02`.

**Test.** `TestEachPaymentOfALateRequestFailsAsLate`.
