# A firm could not read its history while its remote signer was down

Case: `history-refused-while-signer-is-down`, found by an independent test of the remote signer, by a model.

**Cause.** The server then presents an endorsed P-256 key, and the reader of histories had its own check, for Ed25519 only. Any failure to
read a history also counted as "pruned everywhere", which a migrated index records permanently.

**Fix.** The reader uses `credential.ReadServerKey`, like every other connection. A failure also matches `ErrBlockTimeout`, and so is not final, while a configured endpoint is
unreachable, or the keeper's validator has failed in another way than by denying the segment. It costs nothing.

**Tests.** `TestHistoryIsReadWhileTheRemoteSignerIsDown`, `TestHistoryIsNotCalledPrunedWhileItsValidatorIsStopped`.
