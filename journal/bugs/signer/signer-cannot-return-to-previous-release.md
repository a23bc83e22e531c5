# An upgraded signer could not return to the previous release

An independent test of upgrades, by a model, found `signer-cannot-return-to-previous-release`.

**How it showed.** After three blocks with the new signer, 84036ec exited at each start: "signing record kind 8 is unknown".

**Cause.** The [fix for the floor](signer-floor.md) stored the applied height as a new record kind in the log, under every protocol.

**Fix.** The height has its own file, `signing/applied-height`, which earlier releases ignore. The record remains only in what the signer sends
under its protocol 3. An earlier release reads the lower floor with all records above it, so it signs nothing twice.

Keeping the height in memory was rejected, since a restart of the signer would forget it. So was a sync of the file, which would double each vote's wait for the disk.

**Cost.** After a power loss of the signer the height can be up to 8 too low, until the validator's next request. A standby then relies on the logged
precommits and its peers' answers to know which heights may be decided.

**Test.** `TestAppliedHeightOutlastsARestartButIsNotInTheLog`.
