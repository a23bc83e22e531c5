# An instance without the new encryption key served unreadable events

Case `feed-unreadable-after-key-change`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** For up to 30 s after `set_encryption_key`, the feed had `details_unreadable` where another instance had the memo. After a restart it
did so for good (`gateway-ready-without-new-encryption-key`).

**Cause.** The check used the SDK's cached keys, and applied only to a process that had once had the right key.

**Fix.** The refresh compares the keyring with the member record that it reads anyway. Before a page, a search or a statement can show unreadable details
from a later block, the record is read again at that height. A faster refresh alone would leave a window. Only a read-only payment key may start without the encryption key.

**Cost.** At most one more list of the members for each block with an unreadable entry or a statement. An instance that could neither pay nor read details is no longer ready.

**Test.** `TestInstanceWithoutTheNewEncryptionKeyServesNoUnreadableDetails`, `TestGatewayAsksForARestartOnceTheEncryptionKeyIsReplaced`.
