# An old binary that needed a snapshot never exited

**Found by** an independent test of upgrades, by a model, as a lead. It was not run on real processes.

**Cause.** Only the commit log checked the protocol version. A validator that was down until its peers had pruned the activation never reached that block, and refused each snapshot as malformed.

**Fix.** It exits with the usual message once an offer proves an epoch of a later protocol, if it needs a snapshot and has none that it can download. A need that one faulty peer can
cause does not count, since the chain may still need the validator's votes before the activation. Released binaries keep the fault.

**Test.** `TestUnsupportedEpochIsReportedOnlyIfAnHonestPeerHasPrunedTheNextBlock`.
