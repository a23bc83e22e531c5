# A vote between a client's check and the execution paid an ID again

**Found by** a review of the open bugs, by a model, among the limits of [forgotten-ids](forgotten-ids.md) and [sdk-pays-forgotten-id](../clients/sdk-pays-forgotten-id.md).

**How it showed.** A client sent a day-old ID with a new creation time, since the ledger would answer `conflict`. A vote shortened the retention to an hour first, and it settled again.

**Cause.** The next block forgot every ID beyond the new retention, while operations that had been checked against the old one could still execute.

**Fix.** Protocol 4 expires IDs by the earlier retention until the horizon has passed the vote. An operation from before the vote then finds its ID or is too old, whatever its deadline.
A margin of a sixteenth of the new retention, at most 10 minutes, covers the minute for which an SDK caches the retention.

**Dropped.** A first version kept the IDs for 10 minutes. It fixed that case, but a batch's deadline can be later than that.

**Cost.** Two records, and a shorter retention frees the memory of IDs only once it has passed. Blocks are pruned by the new one at once.

**What remains.** The results of protocols 1 to 3 are frozen. And an operation that is created after the margin, on a `--sign-only` machine that has not seen the vote, is
[a new one to the ledger](../clients/sdk-pays-forgotten-id.md#why-the-ledger-cannot-do-it). With a new retention under 16 minutes, the margin is also shorter than an SDK's minute.
`TestKnownIssueClientThatHasNotSeenAShortenedRetentionPaysAgain` shows the first two.

**Test.** `TestRetentionThatIsShortenedAfterTheClientsCheckPaysNothingAgain` in `client`.
On four real validators, a `--sign-only` repeat that was submitted after a vote from 5 minutes to 10 s paid twice before the fix, and once with it.
