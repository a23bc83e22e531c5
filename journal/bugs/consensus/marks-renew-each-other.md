# After a flood's onset, honest signers stayed marked

**Found by** a model that ran `make test-latency`. `TestSteadyFloodOfOneFirmDelaysTheOthersLittle` failed: in the median seed the slowest
transfer of the second half took 663 ms, against a limit of 657 ms. 84036ec passes with 573 ms on these eight seeds.

**Cause.** The onset delays honest batches, so validators mark their signers, whose batches then need a confirmation. A proposer with such a mark omits
an unconfirmed batch. A validator whose own mark had just ended took that for a failed delivery, and marked the signer four times as long.
In traces of two seeds, every omitted batch that caused a mark after the third second had been reported by the proposer's own site.

**Fix.** An omitted batch marks its signer only if the proposer's site is another one, and has not reported it. The batch is reported either way.
The median is 564 ms and the worst seed 657 ms. The worst p99 of `TestQuarterOfTheFirmsDroppingRealSizeBatchesKeepsP99BelowTwoSeconds` is 1,624 ms.

**Failed attempts.** An omitted batch did not mark a signer within 2 s of its last mark. The median fell to 594 ms, but that p99
became 2,016 ms, against a limit of 2 s. Exempting only the batches that arrived during a mark left the median at 663 ms.

**Limit.** Only hubs and the next proposers get other sites' reports, so the other members of a large site still mark on any omission. In one run with 24 validators, the marks nevertheless died out within 4 s.

**Tests.** Those two, and `TestBatchOmittedDuringAMarkRenewsItOnlyIfTheProposersSiteLacksTheBatch`.
