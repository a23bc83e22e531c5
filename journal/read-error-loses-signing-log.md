# One start during temporary read errors lost an intact signing log

Case: `read-error-loses-signing-log`.

**Found by** an independent test of the storage fixes, by a model, on real processes. It was caused by
[the fix that made a read error damage](storage-recovery.md).

**How it showed.** Two of four validators started once while reads of the signing log, or of the last segment, gave `EIO`. With the disk working
again the chain stayed stalled, and only `accept-signing-loss` could have ended that.

**Cause.** The start renamed a lost log over the intact one. After a read error in the segment it took the commits back later, but neither the
tentative blocks nor the mark on the signing log.

**Fix.** A loss that only read errors have caused is provisional, which its stored reason records.

- An unreadable signing log is renamed, so it keeps its inode. A start that reads it completely adopts it, and checks it for being a copy or older
  than the watermark. A remote signer does the same.
- A retained segment also gives back its tentative blocks. The mark ends once no segment is retained and none had an invalid frame.
- Any other cause of a loss makes it final, and so does a vote above a fence, which the retained log would lack.
- While the loss is provisional, the process reads the retained files every 5 seconds, and reopens its storage once all are readable.

**Considered.** Failing the start, as earlier releases did: one bad sector would keep the validator down. Deciding from the heights above the
fence whether the key has signed: a later start raises the fence past those votes, so the vote itself changes the reason.

**Limits.** The loss stays final if the read error hits a tentative block in an earlier segment, or while an older segment with a permanent bad
sector is retained. An unreadable watermark counts as missing, so it does not reveal a rollback at the same start.

**Cost.** The files `signing/N.retained`, until the first start after the loss. No format changes; an earlier release sees an ordinary lost log.

**Tests.** `TestChainContinuesAfterAStartDuringTemporaryReadErrors` in the simulator, `TestTemporaryReadErrorCostsNoVoteAndNoLock`,
`TestPowerLossAtEveryWriteOfARetentionOrItsEndCostsNoVote`, `TestRetainedLogEndsNoOtherLoss`, `TestRecoveredBlocksEndOnlyTheLossThatTheyCaused`,
`TestTemporaryReadErrorCostsNoTentativeBlockAndHidesNoDamage` and `TestRunIsRepeatedOnlyWhenARestartIsUseful`.
