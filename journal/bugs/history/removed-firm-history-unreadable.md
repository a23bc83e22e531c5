# An administrator could not read a removed firm's history

Case `removed-firm-history-unreadable`. Found by an independent test of the operator's tools, by a model. The tests had used plaintext, or another firm's validator.

| Cause | Fix |
|---|---|
| The client refused the removed validator's TLS key | A client treats the last consensus key of its own removed firm as an observer's. That server confirms no other's answer. |
| After a restart that validator has no peers, and served nothing before it had caught up | A removed validator serves its history and its blocks in any case. The first attempt covered only the history, and the script then stopped at the first stored block. |
| The others kept the firm's history only from the appointment on, so a late one left a gap | They keep it from the removal on |
| The removed validator never learns the key of a later appointment | None is possible on that machine. The manual now says how to copy the files to a present validator, which was tried with the case's script. |

**Cost.** Each validator keeps 8 bytes for every block, and a small file for each save, for each removed firm. One that executes the removal
during its start does so only from the appointment on.

**Tests.** `TestAdministratorReadsTheHistoryFromTheRemovedValidator`, `TestLateAdministratorOfAFirmFindsNoGapAfterTheRemoval`.
