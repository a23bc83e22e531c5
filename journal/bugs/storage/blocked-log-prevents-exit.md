# A failed validator with a blocked log never exited

Case: `blocked-log-prevents-exit`.

**Found by** an independent test of disk faults, by a model, on real processes.

**How it showed.** With standard error on a pipe that nobody read, a validator whose write had failed closed its ports but stayed, also after
SIGTERM, so its service never restarted it.

**Cause.** Only the JSON log went through the queue. The final error was written directly, and blocked.

**Fix.** `node` and `signer run` put all of standard error behind the queue before they read their configuration. The process flushes it for at
most a second after the final error.

**Cost.** The final error is lost if the queue is full or stays unread.

**Test.** `TestAValidatorThatFailsExitsAlthoughItsStandardErrorIsNotRead`.
