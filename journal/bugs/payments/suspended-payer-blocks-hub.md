# One hold of a suspended payer stopped the example hubs

Case `suspended-payer-blocks-hub`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** A hub repeated one accept for up to 24 hours, and read no further event.

**Cause.** The ledger refuses that accept, so the result stays `held`, which the manual said to repeat.

**Fix.** Both hubs reject such a hold with `AG10`, and the manual says so. The gateway does not reject it itself, since a hub may prefer to wait.

**Test.** `TestHubsRejectTheHoldOfASuspendedPayer`.
