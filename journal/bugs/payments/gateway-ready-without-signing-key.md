# A gateway whose token was down stayed ready

Case `gateway-ready-without-signing-key`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** Every payment got 202 at once, while `/readyz` was 200 and the log was silent.

**Cause.** Readiness covered reads, and open connections need no signature.

**Fix.** The gateway signs a constant probe every 2 s, and answers 503 while that fails or hangs. Judging by failed payments lost: an instance that
the load balancer has dropped would never learn that the token is back.

**Cost.** One signature every 2 s.

**Test.** `TestGatewayIsNotReadyWhileItsKeyCannotSign`.
