# One start during temporary read errors lost an intact signing log

Cases: `read-error-loses-signing-log` and `read-error-after-scan-is-final`.

**Found by** an independent test of the storage fixes, by a model, on real processes. It was caused by
[the fix that made a read error damage](../storage/storage-recovery.md).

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

**A read error after the scan.** A later test, also by a model, let the errors begin after the scan of the last segment. The second read of a
tentative block then recorded final damage, as it did for a block in an earlier segment. Such a block now stays listed, also in later segments, and
each start reads it again until it is stored anew or its height is committed. It needs no marker, since nothing is cut. A marker would also have
made the loss final after a crash before its removal. Unreadable tentative blocks do not explain missing commits, so that loss stays final.

**The watermark.** If it was unreadable together with the log, the first sync overwrote it with the count of the replacement, and a retained log
that had been rolled back was later adopted as intact. A test in memory confirmed this lead. The watermark is not written during a provisional loss.

**Limits.** The loss stays final while an older segment with a permanent bad sector is retained. A watermark that is unreadable at the start which
reads the log counts as missing, like a torn one, so only the [round fence](../../decisions/consensus/round-fence.md) covers a rollback then.

**Cost.** The files `signing/N.retained`, until the first start after the loss. No format changes; an earlier release sees an ordinary lost log.

**Tests.** `TestChainContinuesAfterAStartDuringTemporaryReadErrors` in the simulator, `TestTemporaryReadErrorCostsNoVoteAndNoLock`,
`TestPowerLossAtEveryWriteOfARetentionOrItsEndCostsNoVote`, `TestRetainedLogEndsNoOtherLoss`, `TestRecoveredBlocksEndOnlyTheLossThatTheyCaused`,
`TestReadErrorOfATentativeBlockAfterTheScanIsNotFinal`, `TestCommitOfAnUnreadableTentativeBlockStoresItAgain`,
`TestUnreadableTentativeBlocksDoNotExplainMissingCommits`, `TestProvisionalLossDoesNotOverwriteAnUnreadableWatermark`,
`TestTemporaryReadErrorCostsNoTentativeBlockAndHidesNoDamage` and `TestRunIsRepeatedOnlyWhenARestartIsUseful`.
