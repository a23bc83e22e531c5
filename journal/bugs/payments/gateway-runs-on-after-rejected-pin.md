# Services kept running after a rejected PIN

Case `gateway-runs-on-after-rejected-pin`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** The gateway, and also `index --follow` and `watch` (`index-and-watch-run-on-after-rejected-pin`), never signed again and never exited with 5.

**Cause.** The error reached only single requests, or a TLS handshake, which keeps only its text.

**Fix.** The session watches the key itself. `RunService` ends the command at the rejection, wherever that occurs. Testing for the error in each retry loop lost for the handshake.

**Test.** `TestServiceEndsAtARejectedPINAndAtNoOtherSigningError`.
