// Package pipeline runs consensus on the heights in flight: it builds, assembles and validates their
// blocks, runs their timers, and tells the driver what to sign and what is decided.
//
// One height takes three message delays, which is about 300 ms between continents. A transfer would wait
// half of that again for the next proposal if heights ran one after another. So the W heights above the
// tip are open at once, each with its own consensus.Machine:
//
//	height h     propose ── prevote ── precommit ── decide             active
//	height h+1        propose ── prevote ── precommit ── decide
//	height h+2             propose ── prevote ── precommit ── decide
//
// The lowest height is active and follows every rule of Tendermint. The others act only in round 0. They
// precommit a block once this validator has precommitted its parent in round 0 (see chained.go); under
// protocol 1 they wait for its decision. They decide only once they are active. Their
// blocks extend an undecided parent, which the ledger has executed speculatively. If that parent loses,
// its child is invalid and the child's height goes to round 1. The validator set of a height follows
// from the block W heights below it, so every open height knows its own.
//
// A block is a candidate from the moment that a proposal or a quorum names its hash. It then passes
// these stages, each as soon as its inputs allow:
//
//	named       the machine knows the hash
//	listed      a compact block or a fetched manifest gives the header and the batches' IDs
//	assembled   every batch is present, from the pool or fetched
//	executed    the parent is valid, and execution on it gives the header's hashes
//
// The machine sees only the verdict: unknown, valid or invalid. Nothing here signs or waits for a disk.
// The pipeline returns the ballots that it wants signed; package voter decides when each may leave, and
// the driver hands it back to SendOwnMessage. Only then does the machine count it.
package pipeline
