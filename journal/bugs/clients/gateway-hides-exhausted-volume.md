# Above its volume, a gateway said only "context deadline exceeded"

Case: `gateway-hides-exhausted-volume`. Found by an independent test at the limits, by a model.

**How it showed.** A firm above its volume got `unknown` without a cause, and its gateway logged nothing. That looked like a stalled chain.

**Cause.** The client did not know the request's deadline, which ended before its own timeout and so before its error.

**Fix.** The importer passes the deadline on. The client [ends what would be late](../../decisions/clients/volume-admission.md) before
it, and the result and the log have that error.

**Tests.** `TestResultAndLogNameAnExhaustedVolume`, `TestFirmAboveItsVolumeSettlesWhatItCanAfford`.
