# The gateway and its index under failures and overload

No case with a script. The first three were **found by** a study of assumptions, by a model, from reading release 0.4.0. A test that fails each of the
gateway's dependencies in turn found the next three.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `/metrics` got 503 under overload | It reserved memory like a payment | Up to 16 scrapes need none | `TestHealthChecksAndScrapesSucceedUnderOverload` |
| A statement that failed before its first bytes closed the connection | The status code was sent first | It is sent with the first bytes | `TestStatementThatFailsBeforeItsFirstBytesGetsAStatusCode` |
| A power loss after a killed writer damaged the index | The next commit reused pages that the last synced header still reached | The first commit syncs before it writes | `TestPowerLossAfterAKilledWriterLeavesAWholeCommit` |
| `/readyz` said only "see its log" | The tasks' errors were not kept, and a task that waits logs nothing | Both name the cause, and the log has each change | `TestFailedDependencyIsNamedAndRefusesNoValidRequest`, `TestIndexThatDoesNotFollowIsNamed` |
| An instance whose payment key was removed stayed ready | Validators without TLS do not refuse its reads | It compares its key with the firm's | `TestReplacedKeyIsNamedAndRefusesNoValidRequest` |
| A hung token delays payments beyond their `wait` | The SDK signed under its lock | A `KeySigner` signs one batch at a time outside it. The batch keeps its position in the queue | `TestPaymentEndsWithItsWaitWhileTheTokenHangs`, `TestBatchesKeepTheirOrderWhileASignatureIsPending` |
| A hung read of the index delays requests beyond their `wait`, until the instance is not ready | The read holds the index's lock, and no context interrupts it | **Open.** A hung commit delays nothing until 48 MiB are staged | `hung_disk_test.go` |

An instance without a replaced key neither recovers nor exits. Only the operator has the new file, and the manual promises 503 with the remedy.

The case `directory-read-exceeds-wait` was already fixed, and now has `TestReadOfTheDirectoryEndsWithTheWait` and
`TestReadOfTheDirectoryEndsWithItsOwnContext`. The probe of the encryption key had the same fault, by reading: it held a lock during a read. It now holds none.
