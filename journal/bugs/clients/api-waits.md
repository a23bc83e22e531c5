# Submissions that waited too long

Cases: `retry-after-restart-stays-pending`, `retry-ignores-wait-limit`, `submit-waits-after-sigterm` and `heartbeat-interval-ignored`.

**Found by** independent tests of the API, by a model, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restart, the unchanged retry of a settled batch stayed pending for minutes. | The API knew only the blocks that it had published itself, and every peer dropped the batch as committed. | If the first or last operation's ID was consumed before those blocks, the batch is submitted as usual, and unless it commits within a second the API looks for it in that block, as a costly read. That covers a snapshot's gap too, once it is filled. | `TestUnchangedRetryAfterARestartGetsItsResultWithoutAFurtherBlock` |
| A resent batch was answered after 2.4 s with `wait_ms` 100. On a stream it delayed all later results. | Its block is a costly read, which queued after the timed wait had ended. | One deadline covers both. A stream reads such blocks on a goroutine of their own. | `TestResubmissionThatCannotReadItsBlockKeepsItsWaitAndDelaysNoOtherResult` |
| In a stall, a waiting `Submit` was answered 3 s after SIGTERM. | Calls were released only after the replica's graceful stop. | They are released at the signal. | `TestAWaitingSubmitIsAnsweredBeforeAGracefulStopInAStallEnds` |
| A heartbeat interval had no effect on a batch that was already unanswered. | Only a new batch started the timer, and never restarted it. | A new interval restarts it. | `TestLaterHeartbeatIntervalAppliesToABatchThatIsAlreadyUnanswered` |

**Rejected.** Answering `EXPIRED` when the earlier block is missing: a newly signed retry has the same IDs, so it would never have got its result.

**Follow-up.** Another independent test found `repeat-retry-after-restart-stays-pending`: no ID leads to a batch whose first and last operations were repeats or
refused. The ledger already records the height at which it charged each batch, so the search now starts from that record, at one lookup per submitted batch.
`TestUnchangedRetryOfARepeatAfterARestartGetsItsResult` shows it.

**Batches without a record.** Protocol 1 has no such record, nor has a batch that was too old when it committed, so their retries still stayed pending; the author
of the follow-up, a model, noted that. For such a batch the API now reads the blocks from before its start backwards, down to the batch's earliest creation time, and
keeps the location of every batch in them. All callers share one cursor, so each block is read about once per start, as a costly read of the caller who needs it.
The scan ends at 80,000 batches, more than a mempool remembers; an older batch is proposed again. A search per batch was rejected, since it would repeat the same reads
and could time out before it got deep enough. Reading at the start would delay every start. `TestUnchangedRetryOfAnUnrecordedBatchAfterARestartGetsItsResult` shows it.

**A missing block.** If the ledger's record shows that this very batch has committed, and its block cannot be read, the retry gets an unknown outcome after a second, and the
client signs again. The objection above does not apply, since a newly signed batch has no such record (`TestUnchangedRetryWhoseBlockIsMissingIsToldToSignAgain`).

**Limit.** A retry of protocol 1 that was wholly dated ahead, or is retried under a later protocol, waits for this validator's own proposal. The SDKs sign anew within 20 s.

**Cost.** Two ID lookups for each batch whose operations were created before the validator's start. A `Submit` that would have committed during a
graceful stop is now answered `STATE_PENDING`, as documented.
