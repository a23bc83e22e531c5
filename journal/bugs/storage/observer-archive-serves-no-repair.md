# A validator could not repair a block that only an observer held

Case: `observer-archive-serves-no-repair`.

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** A validator's block stayed damaged although a connected observer, an archive, had it.

**Cause.** Validators asked no observer, and observers refused every request, because a stale observer admits peers with any key.

**Fix.** Validators ask their observers like any other peer, and verify the answers as before. An observer answers each session whose key
the chain names. A validator of another site gets the block only through a validator of the observer's site that keeps it too.

**Cost.** An observer serves at most 8 MiB/s. One of an earlier release does not answer, which costs a request 10 s; it is then asked last.

**Tests.** `TestValidatorsRepairBlocksThatOnlyAnObserverHolds` on real processes, `TestOnlyAnAuthenticatedPeerIsAnswered` and
`TestObserverAdmitsAnUnknownKeyOnlyWhileItIsStale`.
