# A standby replaced a healthy validator

Cases: `signer-restart-causes-takeover`, `signer-restart-during-replay` and `token-outage-causes-takeover`.

**Found by** independent tests of signers and of PKCS#11 tokens, by a model, on real processes.

**How it showed.** After a restart of the signer or an outage of its token, the validator exited, and a standby without blocks
held the key.

**Cause.** The previous holder has 1.5 s to return. A signer with a lost log did not wait at all. A validator that was replaying
blocks did not ask. A request that failed for the token did not count as a return.

**Fix.** The signer waits unless its log is unused. Heartbeats reopen the session, but the validator signs nothing in it before
it has fetched the records itself. A failed request of an earlier holder restarts the period.

**Cost.** The first validator of a signer without `data/` waits 1.5 s.

**Tests.** The first three in `remotesigner/takeover_test.go`.
