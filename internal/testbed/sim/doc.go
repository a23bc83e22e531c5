// Package sim runs a network of production replicas on one thread, with a simulated clock, network
// and disk. A seed determines the configuration, the faults and every scheduling decision, so a seed
// and a commit reproduce a run. docs/internals/simulator.md describes a run.
//
// Production code has no hooks for it. Faults act on the environment, Byzantine behaviours rewrite
// and inject frames, and the checkers observe only keys, frames, disks, logs and client reads.
//
// # Checks
//
//   - Agreement: one block per height, on one chain. The sent precommits plus all Byzantine stake never certify two
//     blocks. A locked validator prevotes another block only after a later quorum. Nobody precommits before the parent
//     has a certificate, unless the conditions for chaining hold. No validator finds a fork, or counts a vote for a key
//     that has not signed it.
//   - Durability: each published block has a valid certificate, by the checker's own arithmetic. At 2% of commits and
//     votes, a copy of the disk loses power and must still hold the commit, or the block and lock behind the precommit.
//     Receipts match the chain.
//   - Retention: after every step that changes the files of a block log, a copy of the disk loses power. It must hold
//     the block of each lock, and so of each undecided certificate, and each committed block that it has held, unless
//     that has expired or lies in a damaged frame. After a snapshot, and a sample of prunings, a validator started on
//     an undamaged copy must export a snapshot of its height.
//   - Order: a validator's heights increase, across restarts too, unless it has lost data.
//   - Signing: no two different sent ballots share a height, round and step. The disk copy holds each sent vote. A
//     validator becomes ready only at or above the height that the chain had at its start.
//   - Liveness: a block commits within 30 s of normal delay. Within 120 s more, every honest member votes and no
//     operation is pending. No process exits, and no signing log is marked lost, without an injected cause. No honest
//     peer is rate-limited.
//   - Money: a separate model gives each operation's outcome, and every balance and held amount at every height. Random
//     runs race accepts, rejects, expiries, returns, groups, withdraws and payments that share an idempotency key. A
//     lookup of an ID or a key returns the operation that first carried it.
//   - Freshness: a read that passes the barrier includes every block that was committed at its start.
//
// A validator that was rolled back counts toward the fault limit, so its votes at the erased heights are checked for
// conflicts and forks, but not against its forgotten locks. Under protocol 1, one that has resumed may sign twice.
package sim
