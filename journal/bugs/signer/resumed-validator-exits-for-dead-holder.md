# A resumed validator exited in favour of a dead process

**Found by** `test/audit/run-matrix`, with the profile `signers` and seed 4101, on a loaded machine.

**How it showed.** In `share-signer`, the second process was killed and the paused validator resumed. That one exited with `ErrSignerInUse`, so the firm had no process until a restart.

**Cause.** The logs give the order: the second process's last vote at 41.746 s, the validator's new attempt from 41.814 s, and the signer's `session ended` only at 41.822 s.
The signer counts a process as the holder until it has finished its last request and read the end of its connection. The validator took one refusal as final.
After a power loss of the holder's machine, that window lasts 3 s.

**Fix.** A process that has had the session repeats a refused request for 5 s, which exceeds the time for which a dead holder keeps it. This works with every release of the signer.

**Considered.** The signer could poll the holder's socket before a refusal. That misses a lost machine, and is not portable. A wait in the test would have hidden the exit.

**Cost.** A process whose replacement is alive exits 5 s later. Meanwhile it has no session, like one that cannot reach its signer.

**Tests.** `TestReplacedProcessRegainsTheSessionFromAHolderThatMakesNoFurtherRequest`. In `TestOnlyOneProcessHoldsTheSession` the holder now sends heartbeats, as a real one does.
