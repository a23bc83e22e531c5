# A late payment above the key's daily limit got no final result that day

Case `late-payment-above-daily-limit-stays-unknown`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** The ledger checks the key's role before the expiry, and that refusal consumes nothing.

**Fix.** After such a refusal in a block at or after the deadline, the gateway cancels the payment's identifiers. It first cancels a marker ID that is derived from the
cancel's own, and every interface reports a cancel behind its marker as `AB03`.

**Options that lost.** Changing the ledger's order would not help under protocol 5. The first fix compared the cancel's time with the request's deadline,
so a search or a pacs.028, which states none, said `DS02`. A cancel has no memo, and both of its keys can be taken.

**Cost.** Two more blocks, and two permanent cancels. One more index lookup for each cancel that a search finds.

**Test.** `TestEachPaymentOfALateRequestFailsAsLate`.
