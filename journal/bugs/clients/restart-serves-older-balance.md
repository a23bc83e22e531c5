# A restarted validator served a height below a receipt's

Case: `restart-serves-older-balance`. The same cause failed "Heights never decrease" in the audit's `rollback` profile.

**Found by** an independent test of restarts, by a model, on real processes, and by the audit.

**How it showed.** One validator decided a payment alone, answered its client and died. Another restarted in the stall and gave a verified
balance from before the payment. In the audit, a rolled-back validator served height 712 after it had served 713.

**Cause.** Both paths to readiness allowed a lag on purpose, "since only a minority may know the last certificate". But one validator is enough to
show it to a client. With a quorum's answers the validator served from two heights below the first without a certificate. In a stall it served any
height that a quorum had not left, although it had itself precommitted the next. Under protocol 1 a validator that resumed had no bound at all.

**Fix.** There is one bound, in every phase: the highest height that may have had a certificate at the start. A quorum's answers give it as before,
now without the lag. In a stall, a responder counts only if it has passed no round of the next height, and the validator itself only if it has
precommitted no block there. Later answers may lower the bound.

The simulator allowed a lag of one height, and of the pipeline depth in a stall. It now allows none.

**Limit.** A validator that keeps running through a stall stays ready if it hears more than a third of stake, although a dead peer may have
completed a certificate that it lacks. Refusing there would end submissions and diagnosis in most stalls. A client that holds the receipt
passes its height as `min_height`, and the SDKs refuse once the block is 10 s old.
`TestKnownIssueValidatorsInAStallAreReadyWithoutABlockOfDeadPeers` shows it. Two fixes were tried.

| Attempt | Result |
|---|---|
| Not ready if it has precommitted the next block and hears no quorum | That test's survivors refuse. But one that had missed the prevotes stayed ready, below a block that the other three had certified. Asking its peers does not help, since a faulty one denies its precommit. |
| Not ready in any stall in which it hears no quorum | Both refuse, after 1.5 s. A stalled chain then takes no submissions, which the API documents. `TestBacklogOfALongStallIsBroadcastInBoundedBytesAndCommits` and `TestValidatorIsNotReadyOnlyWhileThoseThatItDoesNotHearAreAQuorum` failed. |

A survivor cannot tell a stall before a certificate from one after it, so any complete rule refuses in both. Refusing only the reads of present state was not
built. It would keep submissions, but withdraw the documented reads for the whole of every such stall, and the first 1.5 s would stay as they are.

**Cost.** A validator that starts while a height is in flight is ready one block later. In a stall with lost signing logs, it serves no
reads if the next height has precommits, nor under protocol 1, whose answers do not say.

**Tests.** `TestClientsWaitForEveryHeightThatChainedPrecommitsMayHaveCertified`, which replaces a test of the lag,
`TestInAStallNoClientGetsAnAnswerBelowAHeightThatMayHaveACertificate`, `TestNoReadsInAStallWithLostLogsIfTheNextHeightHasPrecommits`
and the simulator's `checkReadiness` in every run.
