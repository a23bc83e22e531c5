# Few executed transfers of a member above its volume got a receipt

Found in the [long run](../../decisions/storage/soak.md), by a model.

**How it showed.** The ledger executed 206 transfers a second of such a member, and 0 to 12 had a receipt within the timeout.
An import that needed longer than its timeout stopped, with the rest of the file pending.

**Cause.** The client's queue was served in order, and was longer than the timeout.

**Fix.** The SDKs [measure their rate and refuse the excess](../../decisions/clients/volume-admission.md). A file waits.

**Tests.** `TestMemberAboveItsVolumeGetsWhatItCanAffordAndPromptRefusals`, `TestFileWaitsForItsVolumeBeyondTheTimeout`, and `volume.test.ts`.
