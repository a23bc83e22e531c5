# A validator with a hung disk kept the signer from its standby

**Found by** an independent test of the operators' tools, by a model, as a lead. Confirmed on real processes, with syncs delayed by strace.

**How it showed.** The chain needed a firm whose active machine's syncs hung. No block committed in 35 s, although its standby was healthy.

**Cause.** The signer ends a session only when its holder is silent. The validator's requests and heartbeats need no disk, and it asked for a failover only for a missing block.

**Fix.** With a remote signer, the node counts its running calls to the data directory and the watermark. Once one has run for 10 s, and the validator does not vote or has
committed nothing for as long, each request to the signer asks for a failover. The heartbeat does too, so this covers a hang on the replica's thread or during the replay.
Without a waiting standby nothing changes, except with [an earlier signer](old-signer-released-for-background-call.md). After a failover the process never requests the session again, and exits when the disk answers.

**Considered.** The replica's own timers see only the syncs of its two logs, and stop when its thread blocks. A probe file would miss a hang of one file, and add syncs.

**Cost.** The chain resumed 13 s after the hang, for syncs and for reads and writes. Each call to the disk has two atomic additions. A disk that is slow but answers within 10 s causes no failover.

**Tests.** `TestValidatorWithAHungDiskPassesTheSignerToItsStandby`, `TestOnlyOneCallThatExceedsTheTimeoutIsOverdue` and `TestHungCallDoesNotBlockAValidatorThatCommitsAndVotes`.
