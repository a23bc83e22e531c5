# A hung background call made a validator release an earlier signer without end

Case: `old-signer-released-for-background-call`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** With a signer of release 0.2.0, no standby and one hung rename, a restart of the signer ended the validator's votes until the rename returned.

**Cause.** A regression of [the failover for a hung disk](hung-disk-keeps-signer.md). Such a signer cannot say whether a standby waits, so the validator closes the session.
It then does not vote, which together with the hung call was the condition for the next release.

**Fix.** For 20 s after a release, a hung call causes no other. That is time to vote and commit, which ends the condition.

**Cost.** With such a signer, a standby that starts after the first release waits up to 20 s longer. The first release still interrupts the votes for 2.5 s.

**Test.** `TestHungDiskDoesNotReleaseAnEarlierSignerAgainBeforeTheValidatorCanVote`.
