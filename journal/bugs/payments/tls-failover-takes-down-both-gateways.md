# With TLS, stopping one gateway took down the other

Case `tls-failover-takes-down-both-gateways`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** 2,000 callers reconnected at once. Their handshakes delayed the health check, HAProxy closed the healthy instance's connections, and the cycle repeated for good.

**Cause.** Nothing bounded the CPU of handshakes, and each check needs one.

**Fix.** The certificate's key signs on at most half of the cores, for the newest handshake first, and drops one that has waited 5 s. With RSA-3072 on two cores, the
remaining instance carried all 4,000 payments a second after 7 s (one run).

**Options that lost.** Without `shutdown-sessions`, the callers of a paused instance stay stuck. A rate limit in HAProxy depends on the key and the machine.

**Test.** `TestNewestHandshakeIsSignedFirstAndOldOnesAreDropped`.
