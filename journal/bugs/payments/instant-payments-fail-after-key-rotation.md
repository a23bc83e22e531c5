# Instant payments failed for 30 s after a change of the blinding key

Case `instant-payments-fail-after-key-rotation`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** A payment with a deadline is a leg. Without a checked-through time, the SDK added an alias to it under its own cached declaration, and never resends a leg.

**Fix.** The importer marks the leg as checked while the SDK encrypts it, so it has only the importer's keys.

**Test.** `TestPaymentWithADeadlineSettlesRightAfterAChangeOfTheBlindingKey`.
