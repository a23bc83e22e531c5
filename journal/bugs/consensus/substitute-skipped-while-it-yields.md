# Two substitutes of a silent proposer failed a round

**Found by** the simulator's sweep of the strategy `abstain`, in about 1% of seeds. It failed `make test-latency`.

**How it showed.** With seed 123, ranks 1 and 2 of height 77 both got a skip certificate, proposed 33 ms apart, and split the prevotes.

**Cause.** Rank 1 was suspected for a moment, so rank 2 proposed height 76, the first of the run. A substitute waits one slack (90 ms) for the
proposer of its parent in the same run, so that it does not race with that one's next block. The other validators' deadline did not include this wait: it
allowed the same 90 ms for everything. So rank 2's site always skipped rank 1 while its proposal was on the way, and completed the certificate of rank 2.

**Fix.** If the expected proposer is a substitute that waits for another substitute, its deadline is at least 90 ms after the end of that wait and one
way (`computeDeadline`).

| Seed 123, 24 validators, simulated | Heights with a failed round | p99 | Longest gap |
|---|---|---|---|
| Before | 5 | 731 ms | 424 ms |
| After | 0 | 506 ms | 196 ms |

**Cost.** If such a substitute is silent too, it is skipped up to 90 ms later.

**Other variants.** Four that also cover a wait for rank 0, and one without any wait for a higher rank, fix seed 123 too. Each fails
`TestOversizedBlocksCauseNoStallWhenProcessorTimeIsShort`, with gaps of 8 to 13 s. That says little about them: the unchanged code passes that
test only with seed 1, and has gaps of 11 to 15 s with seeds 2 to 8, which now has a test as a known issue. The narrowest variant was chosen
because it leaves that test as it is.

**Not fixed.** A substitute that waits for a skipped rank 0 gets no such margin; no seed has shown a race there. Any proposal that is late for another
reason can still race with its substitute's.

**Test.** `TestSubstituteThatWaitsForTheProposerOfItsParentIsNotSkipped`.
