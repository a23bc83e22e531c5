# A command with `--id` sent nothing in a short stall

Found when the script of `receipt-file-overlap` failed in its set-up. Release 0.4.0 sent the batch.

**Cause.** One validator's denial of an ID has come to need the index, whose update starts with a read barrier. No barrier ends in a stall.

**Fix.** While the ledger still has every ID, the update waits 1.5 s for the barrier, and then accepts a block of the last 10 s, as the search of the ledger does.
Once IDs have expired the barrier stays, as in 0.4.0: only the index then relates some spellings, and the command sends as soon as the chain resumes.

**Test.** `TestSearchForAChosenIDEndsInAStall`.
