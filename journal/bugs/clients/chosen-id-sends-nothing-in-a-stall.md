# A command with `--id` sent nothing in a short stall

Found when the script of `receipt-file-overlap` failed in its set-up. Release 0.4.0 sent the batch.

**Cause.** One validator's denial of an ID has come to need the index, whose update starts with a read barrier. No barrier ends in a stall.

**Fix.** While the ledger still has every ID, the update waits 1.5 s for the barrier, and then accepts a block of the last 10 s, as the search of the ledger does.
Once IDs have expired the barrier stays, as in 0.4.0: only the index then relates some spellings, and the command sends as soon as the chain resumes.

**That fix paid twice** (`stale-index-in-stall-pays-twice`, found before any release by an independent test of the fixes, by a model). A cut-off validator looks like a stall, and
serves a recent block while the chain goes on. Under `unique-per-date`, only the index stops an ID that spells an imported `TxId`. So the barrier also stays after a
declaration, and on a chain that began before protocol 5.

**It paid twice again** (`stale-index-pays-twice-with-default-rules`, found by the next such test). With default rules, only the index stops a UUID of version 1 whose digits were a `TxId`.

**Undone.** A third exception would rest on the same guess, that the ledger relates every spelling. The command waits for the barrier again, and sends once the chain resumes within its timeout.
That costs little, since nothing settles in a stall.

**With two endpoints it still paid twice** (`cut-off-site-pays-twice`, found by an independent test of the undoing, by a model; also in release 0.4.0). The search of the ledger accepted
recent state, so two validators that were cut off together confirmed a stale denial, and the index was optional. That search now has the read barrier too, which costs each
command with `--id` a round trip among the validators.

**Tests.** `TestDenialsOfSeveralValidatorsWithoutAQuorumSendNothing`, `TestKnownIssueCommandWithAChosenIDSendsNothingInAStall`, `TestChosenIDNeedsACurrentIndexAfterADeclaration`.
