# A brief read error of the checkpoint at start stalled the chain until an operator restarted a validator

Case: `unreadable-checkpoint-never-retried`, found by an independent test of disk faults, by a model.

**How it showed.** Four pruned validators started while reads of `ledger/checkpoint` failed for 3 s. All stayed at height 0, and asked each
other for a snapshot.

**Cause.** The ledger opened at genesis and kept the file, and only the files of the signing log and the block log were read again.

**Fix.** While the ledger is below a checkpoint that it failed to read, the validator checks those files, and restarts once all are readable.
Exiting on the error lost: one bad sector would keep a validator from taking its peers' snapshot.

**Wrong guess.** The first version looked only for a read error. A start renames an unreadable part, so the next start finds it missing.

**Cost.** The restart may interrupt the download of a snapshot, whose parts stay.

**Test.** `TestTemporaryReadErrorCostsNoLedgerFile`.
