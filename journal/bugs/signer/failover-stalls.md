# Stalls after a failover that the simulator excused

**Found by** a model, with random seeds, while it removed the simulator's [excuses](../testing/excused-faults.md). In each stall the quorum needs
a standby that lacks blocks. None was run on real processes.

| Stall | Cause | Fix | Test |
|---|---|---|---|
| Over 45 s | One peer's claim of the block delayed the request for a failover by 45 s | 20 s, and 10 s without a claim | `TestPeerThatClaimsBlocksCannotDelayAFailoverBeyondThePromisedTime` |
| Over 60 s (seed 9106426) | The only source was faulty. Each block or snapshot chunk that it sent restarted that timer | Progress counts if connected peers with over one third of stake have the replaced machine's height | `TestSlowSourceCannotDelayAFailoverBeyondThePromisedTime` |
| Until an operator acted | A signer of an earlier release takes no request for a failover | The process closes its session for 2.5 s, in which a standby can take it | `TestRequestForAFailoverReleasesTheSessionOfAnEarlierSigner` |

**Failed attempts.** I first took the network's height as proof of an honest source, and the seed still stalled. Votes that one
faulty peer relays can raise that height. Any higher height of connected peers failed too: standbys with one slow source took each other for sources.
A snapshot 2 s after one peer's report of pruning was dropped: one faulty peer could cause it, and no seed needed it.

**Cost.** A firm with two thirds of stake whose standby needs over 20 s for its blocks returns to the replaced machine, if that one
waits. With an earlier signer and no standby, a process that lacks a block signs nothing for 2.5 s after each timeout.

[A faulty source of a snapshot](../storage/snapshot-source-delays-failover.md) has its own entry.
