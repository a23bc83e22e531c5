# Patch day never restarted a standby

**Found by** an independent test of the operators' tools, by a model, as a lead. Confirmed on real processes.

**How it showed.** On a standby, `safe-to-stop` exited with status 1, so `safe-to-stop && restart` left the old program running until a failover made it the validator.

**Cause.** A standby opens no port, so the command could not tell it from a validator that does not answer.

**Fix.** While the signer refuses it in favour of another process, a standby listens on an abstract Unix socket that is named after its admin address. If that address refuses
the connection and the socket stays open for 25.5 s, which exceeds a takeover, the answer is yes.

**Considered.** Opening the admin port would break the promise that a standby opens none, on which TCP health checks rely. A file in the home is not readable for the command,
which patch day runs without `--home` or `sudo`. A yes for every refused connection would stop an active validator after a mistake in `--admin`.

**Cost.** Only Linux has such sockets; elsewhere, and for a standby of an earlier release, the status is still 1. So it is while the standby cannot reach its signer.

**Test.** `TestStandbyIsSafeToStopOnlyWhileAnotherProcessHoldsTheSigner`.
