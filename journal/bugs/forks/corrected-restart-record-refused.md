# The corrected restart record that `fork apply` advised could not be applied

Case: `corrected-restart-record-refused`, found by an independent test of the runbook for forks, by a model.

A node with more canonical blocks refused the first record, and advised a new one. The nodes that had applied the first
refused the second, so neither record had a quorum.

**Cause.** Only a descendant of the current incarnation was accepted.

**Fix.** A record may also replace the last one, if the node has no vote and no block of that incarnation. A key then
has signed only in ancestors of its current incarnation, and the new one must not be among them, so it never gets a
clean log where it has signed. An unused log that is a copy proves nothing, and its successor counts as restored. A
remote signer has no genesis file, so `fork apply` stores the previous ID in its home.

| Option | Why it lost |
|---|---|
| A dry run on all nodes before step 4 | It does not help once a node has applied the record. |
| Accept any record while the log is unused | The node could return to the incarnation before, with a clean log. |
| Take the previous ID from the archived log | After two replacements the archives form a cycle. |

**Cost.** A remote signer that has applied the first record with release 0.4.0 still refuses the second.

**Tests.** `TestRestartRecordIsReplacedOnlyUntilTheFirstVote` and `TestRestoredLogOfAReplacedRecordIsLost`.
