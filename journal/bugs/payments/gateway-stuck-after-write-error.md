# After one failed write of its index, the gateway neither recovered nor exited

Case `gateway-stuck-after-write-error`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** 503 until a manual restart, long after the disk worked again.

**Cause.** A failed commit is final for an open file, since either header may be on disk. The gateway retried on the same file.

**Fix.** That error is `ErrCommitFailed`. The gateway finishes its requests and exits with 1, and its unit restarts it. Reopening in place lost:
long polls and statements hold the index, and a restart already does the same.

**Test.** `TestGatewayEndsOnceItsIndexCannotBeWritten`.
