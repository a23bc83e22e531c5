# A validator with a hung disk stayed ready, and kept every block in memory

Cases: `hung-disk-stays-ready` and `hung-disk-exhausts-memory`.

**Found by** two independent tests of disk faults, by a model, on real processes.

**How it showed.** With syncs delayed for minutes, `/readyz` was 200 at height 35 of 599, reads gave old balances, and the heap grew by 550 bytes
for each payment. If only the signing log hung, the validator reported that it voted.

**Cause.** Consensus went on deciding in memory. Readiness compared the decided height with the network's, but clients see the applied one. Only
catch-up had a bound on unapplied blocks. The signing delay sampled only syncs that had returned.

**Fix.** A validator is not ready while a decided block has waited 2 s for its disk and a peer has applied more. It decides no further block while
64 wait ([storage recovery](storage-recovery.md)). After 10 s in one sync of the signing log it reports that it does not vote, signs nothing more, and
drops queued votes that are 256 heights old.

**The diagnosis.** A later lead, confirmed on real processes: with only the block log hung, `diagnose` said that the validator was catching up, and never
named the disk. It now has the critical finding `disk_behind` in place of `behind` (`TestDiagnosisNamesTheCause`).

**Cost.** A validator whose syncs all take seconds, beside faster peers, now falls behind instead of following in memory.

**Tests.** `TestValidatorWithAHungDiskIsNotReadyAndHoldsABoundedNumberOfBlocks` and `TestHungSigningLogIsReportedAndQueuesABoundedNumberOfVotes`.
