# `diagnose` counted a process that waits below its signer's height as voting

An independent test of the fixes for signers, by a model, found `diagnose-counts-waiting-process-as-voting`.

**How it showed.** In a stall, a firm had prevoted and then signed nothing, after an `accept-loss` with too high a height. The others reported a quorum, and never named it.

**Cause.** Such a process announces `StandbyFence`. The status excluded only `InfiniteFence`, so the earlier prevote counted as proof that the firm votes.

**Fix.** Neither value counts as a fence.

**Test.** `TestPeerThatWaitsBelowItsSignersHeightHasNoFence`.
