# A return's `SttlmAcct` was compared with empty accounts

Case `return-refuses-own-settlement-account`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** With `--agents`, a return without agents was refused for its own account. Without that file, another account of the firm was ignored.

**Cause.** The reader compared it before the original had supplied the accounts.

**Fix.** The search for the original compares it.

**Test.** `TestSettlementAccountOfAReturnIsComparedWithItsOriginal`.
