# Two imports of one pacs.002 both reported that they had ended the hold

An independent test of the importer, by a model, found it: `concurrent-answer-imports-both-unmarked`.

**How it showed.** Two machines of a payee imported one accept during a stall. Both results were `settled` with `repeat=false`. The money moved once, but
a payee that credits its customer for each unmarked row credited twice. Rejects did the same.

**Cause.** Each answer has a new ID, so the ledger rejects the second. `evaluateAnswer` then reported the state of the hold, always unmarked.

**Fix.** If the answer has failed and the hold has ended, the result is a repeat. That includes an expiry, as it does when the index already shows it.
For a hold of protocol 2 the second import is `pending`, as before, and its repeat is marked.

**Test.** In `internal/backoffice/importer`: `TestAnswerAfterAConcurrentAnswerIsMarkedAsARepeat`.
