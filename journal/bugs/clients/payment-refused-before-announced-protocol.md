# A payment was refused although `governance show` printed the new protocol

Seen in an upgrade test of release 0.4.0, by a model.

**Cause.** The state has the new version from the block that announces its epoch, a few blocks before that starts. The SDKs, and so the commands,
then said "activate protocol 5". Validators already answer such a batch with a refusal that can be retried.

**Fix.** Both SDKs wait for the announced epoch.

**Test.** `TestPaymentWaitsForAProtocolThatGovernanceAlreadyShows`, and `activation.test.ts`.
