# A payer took back an open hold by suspending itself

Case: `payer-revokes-open-hold`, found by an independent test of the scheme controls, by a model.

**How it showed.** The payee's accept got `payer_suspended`. After the expiry the payer resumed, and paid the money to another firm.

**Cause.** The check did not tell a member's own suspension from an imposed one. [That was deliberate](../../decisions/storage/scheme-controls.md),
for a stolen key, and contradicted the promise that a payer cannot withdraw a hold.

**Fix (protocol 6).** Only a suspension by a vote or the operator stops an accept. Refusing the own suspension of a payer with open holds
lost: it is needed most when a thief has opened some.

**Cost.** After a theft, stopping the thief's open holds takes the operator or a vote. A thief could equally have sent transfers.

**Tests.** `TestOnlyAnImposedSuspensionOfThePayerStopsAnAccept`, and both models of the ledger.
