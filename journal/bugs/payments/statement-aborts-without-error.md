# The gateway closed the connection for a camt.053 with six decimals

Found by an independent test, by a model, in release 0.4.0.

**Cause.** It found the amount while it streamed the statement, and could then only abort. A hub retries that forever.

**Fix.** If the currency or the sums allow such an amount, the gateway first writes the statement to nowhere, and answers 406 with the advice to use CSV. Refusing by
the currency alone lost, since most of its amounts may fit.

**Cost.** Such a statement is built twice.

**Test.** `TestAmountThatCamt053CannotHoldGetsAnErrorResponse`.
