# A founder forked if its signer's backup was older than its own

An independent test of the fixes for forks, by a model, found `restored-founder-with-used-replica-forks`.

**How it showed.** A sole founder's signer was restored from before its first start, and the validator from a few blocks later, before
three firms were admitted. It signed other blocks above that height, and settled a spent balance again.

**Cause.** A signer accepts an unused copy of its log, and the validator's [mark](restored-founder-with-signer-forks.md) applied only to
an unused log of its own. Neither side compared the two.

**Fix.** The validator's log gets a vote only after the signer has synced it. So a signer's log without votes, beside a validator's with
some, was rolled back, at any stake. The validator reports that before its session opens, and the signer marks its own log lost. From there
the rules for a missing log apply, `signer accept-loss` included.

A mark in the validator's log was rejected: a standby would lack it, and after `accept-signing-loss` each session would set it again. So was a check in
the signer alone, since a new member also has an unused log and an applied height above 0.

**Cost.** One request kind in signer protocol 3. An earlier signer cannot be told, so the validator opens no session with it, and names the step.

**Tests.** `TestFounderRestoredFromALaterBackupThanItsUnusedSignerWaitsToo` and `TestReportedRollbackMakesOnlyAnUnusedLogLost`.

## No fix is possible for a rollback of the whole machine

Take a firm with more than two thirds of the stake, whose machine is stopped and imaged. In run A it starts, and its peers are down. In
run B it starts, commits, is rolled back to the image, and starts again while its peers are unreachable. In both runs the process reads the same
disk, file identities and watermark, and receives no message. Its clock differs no more than after a longer outage in run A.

So it behaves alike in both. The liveness promise makes it commit in run A, since more than two thirds of stake is honest and running. In
run B that commit is the fork. Waiting for some peer would let the absence of less than a third stop the chain, and any finite wait only
moves the moment. Only state outside the image separates the runs: a remote signer on another machine is that, and so is a peer that answers.
`TestKnownIssueFounderWithAQuorumForksAfterARollbackOfItsMachine` shows run B, in which more than a third of stake is faulty.
