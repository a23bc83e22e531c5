# One member filled every disk beyond its quotas, with cancels

Case: `cancels-bypass-volume-quota`, found by an independent test of the limits, by a model.

**How it showed.** A firm without volume stored 206 MB in 15 s, in cancels with 64 approvals each.

**Cause.** A batch of cancels pays only `cancels` once the volume is empty, and that counted no bytes.

**Fix.** Only cancels and withdraws without approvals or preconditions get that relief, and a withdraw pays for its bytes. It is policy
under protocol 5, and validity under 6. Charging the approvals' bytes to `cancels` lost: its burst of a million would still buy 64 MB of
padding. Refusing such cancels outright lost, since they are valid while the signer has volume.

**Cost.** A cancel with approvals waits for volume. The SDKs keep it apart from plain cancels.

**Tests.** `TestLargestFormOfEachOperationStaysWithinItsCharge`, `TestMemberWithoutVolumeStoresOnlyPlainCancelsAndWithdraws`.
