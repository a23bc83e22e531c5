# `fork apply` made a lost signing log clean, and the chain forked again

Case: `fork-apply-hides-lost-signing-log`, found by an independent test of the operator's tools, by a model.

Some time after a fork's restart, two of four firms lost their disks, restored their keys and the earlier genesis file,
and ran `fork apply`, as the runbook says. With a third validator that was behind they committed other blocks, and one
account paid 600,000 of its 1,000,000 EUR twice.

**Cause.** The command wrote a clean log whatever it found. A clean log asserts that the key has not signed in the new
incarnation, and only an intact log of an earlier incarnation shows that.

**Fix.** The command opens the old log as a start does, with its watermark, and gives the new log the same loss. It leaves
a log that names no incarnation to the next start. An orphaned directory passes its log on by a hard link, which keeps the
identity by which a copy is recognized. The old log is replaced in one rename, so an interruption loses none.

| Option | Why it lost |
|---|---|
| Keep only a missing log lost | A start before the command replaces a missing log by a lost one of the old incarnation. |
| Refuse a lost log | The node could never join. |
| Treat the log as restored if the genesis file is already the new one | Firms that copy the file first would stall the chain. The watermark finds a real rollback. |

**Cost.** If a third of the stake has lost logs at a restart, the chain waits for `accept-signing-loss`.

**Test.** `TestNoCommandMakesALostSigningLogClean` runs each command that touches a home on a missing, damaged, copied
and old log. Only `fork apply` failed it.
