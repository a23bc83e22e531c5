# After a flood's onset, honest signers stay marked

**Status: open.** It costs latency only.

**Found by** a model that ran `make test-latency`. `TestSteadyFloodOfOneFirmDelaysTheOthersLittle` fails: in the median seed the slowest
transfer of the second half takes 663 ms, against a limit of 657 ms. 84036ec passes with 573 ms on these eight seeds. Over 24 seeds its median is 611 ms and its worst 1,073 ms, against 645 and 771 ms now.

**Cause.** The onset delays honest batches, so validators mark their signers, whose batches then need a confirmation. A proposer with such a mark omits
an unconfirmed batch. By reading, a validator whose own mark has just ended takes that for a new failure, and marks the signer four times as long.
Traces show such marks until the end of a run.

**A failed attempt.** An omitted batch did not mark a signer within 2 s of its last mark. The median fell to 594 ms, but the worst p99 of
`TestQuarterOfTheFirmsDroppingRealSizeBatchesKeepsP99BelowTwoSeconds` became 2,016 ms, against a limit of 2 s. I undid it.
Exempting only the batches that arrived during a mark passed that test, and left the median at 663 ms.

**Test.** `TestKnownIssueBatchOmittedDuringAMarkRenewsTheMark`.
