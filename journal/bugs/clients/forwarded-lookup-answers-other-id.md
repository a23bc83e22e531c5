# A faulty server made a slow site's validator report a cancelled ID as settled

Case: `forwarded-lookup-answers-other-id`, found by an independent test of forwarded reads, by a model.

A validator of another site answered a forwarded lookup with the genuine receipt of another chosen ID. The honest forwarder returned
`settled` in the API's fields. The SDKs refused the receipt, but the forwarder kept asking the same server.

**Cause.** The forwarder checked the receipt as it checks its own ledger's, which takes an ID that the receipt does not show for an alias.

**Fix.** It accepts only a receipt that proves the requested ID, and otherwise asks the next server.

**Cost.** A lookup of a used alias is refused in a slow site, as all lookups were before. Confirming the position by a third of the stake
would serve it, and was not built.

**Test.** `TestReceiptOfAnotherIDAnswersNoForwardedLookup`.
