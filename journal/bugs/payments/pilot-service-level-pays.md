# A payment with the service level `PILOT` moved real money

Case `pilot-service-level-pays`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** The words of test services counted only in the business header and the clearing system.

**Fix.** They also count in `SvcLvl` and `LclInstrm`. Every code lost: `training` or `certification` is a real payment's purpose.

**Test.** `TestFileThatIsMarkedAsATestHasNoPayments`.
