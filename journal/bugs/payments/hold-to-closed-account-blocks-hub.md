# A hold to a closed account stopped both example hubs

Found by an independent test, by a model, in release 0.4.0.

**Cause.** The ledger rejects the accept with `unknown_credit_account`, and leaves the hold open, which is right: the account can be opened again. The hubs retried every
open hold except that of a suspended payer, and so read no further event.

**Fix.** They reject a hold whose accept has any reason, with the code `MS03`.

**Test.** `TestHubsRejectAHoldToAClosedAccount`.
