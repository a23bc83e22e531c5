# `governance check` did not confirm an applied change

Case: `check-denies-applied-change`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** For an applied `add_currency`, `remove_issuer` or `remove_firm`, `check` gave the error of an invalid change, although `submit` refers to it for a confirmation.

**Cause.** It validated the actions against the state that they had already changed, before it read the replay records.

**Fix.** It reads the replay record first. The message and exit status are those that other applied changes had.

**Test.** `TestCheckConfirmsAnAppliedChangeWhoseActionsAreNoLongerValid`.
