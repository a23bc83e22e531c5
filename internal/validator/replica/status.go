package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

// ErrNotReady refuses a submission while the validator rejoins, catches up or shuts down.
var ErrNotReady = errors.New("validator is not ready")

// ErrBinaryTooOld ends a validator that does not implement the active protocol version.
var ErrBinaryTooOld = errors.New("binary is too old")

// Status is a snapshot of a validator's state.
type Status struct {
	Name string
	// Ready means that the validator has established that it has caught up with its peers, and is not stopping.
	Ready bool
	// Signing means that the validator votes, with a signing log that is not lost on disk. Otherwise
	// SigningDetail says why not and what to do.
	Signing       bool
	SigningDetail string

	Height      uint64 // The last committed block that is synced and applied.
	BlockHash   chain.Hash
	BlockTimeMs int64
	// NetworkHeight is the highest height that peers with more than one third of stake report.
	NetworkHeight uint64

	// The remaining consensus fields describe the lowest undecided height.
	Epoch         *chain.Epoch
	Round         int32
	Step          chain.Step
	Proposer      int
	HasProposal   bool
	Prevoters     chain.Bitmap
	Precommitters chain.Bitmap
	// Absent holds the validators whose votes have not arrived in recent heights.
	Absent chain.Bitmap

	// Peers has one element per validator of Epoch.
	Peers []PeerStatus
	// SiteRoundTrips[a][b] is the round trip that site a measures to site b; 0 if unknown.
	SiteRoundTrips [][]time.Duration

	MempoolBatches int
	MempoolBytes   int
	Counters       Counters
}

// PeerStatus is what a validator knows of one peer.
type PeerStatus struct {
	Connected bool
	// Signing means that the peer has applied the block at its fence and is not stopping.
	Signing bool
	Height  uint64
	// ClockOffset is the peer's clock minus the local clock, from the last probe.
	ClockOffset time.Duration
}

// Counters are totals since the process started.
type Counters struct {
	HeightsDecided     uint64
	RoundsDecided      uint64 // The sum of round+1 over HeightsDecided.
	SplitRounds        uint64 // Rounds in which both a block and nil received prevotes.
	NilPrevotes        uint64
	VotesSigned        uint64
	OperationsApplied  uint64
	BlocksSynced       uint64 // Blocks obtained by catch-up.
	SnapshotsInstalled uint64
	BatchesFetched     uint64 // Batches requested because they had not arrived before the proposal.
	Retransmissions    uint64
	RejectedFrames     uint64
	// ConsensusFrames counts sent frames that carry a vote or a proposal; DataFrames, those that carry
	// only batches or blocks; ControlFrames, the rest.
	ConsensusFrames uint64
	DataFrames      uint64
	ControlFrames   uint64
	// The stages of the heights counted in HeightsDecided, in microseconds: from the block time to the
	// proposal's arrival, to the end of execution, to the own precommit, and to the decision.
	ProposalMicros, ExecutionMicros, PrecommitMicros, DecisionMicros uint64
	// The number and total duration of the syncs of each log.
	BlockSyncs, BlockSyncMicros, SigningSyncs, SigningSyncMicros uint64
	// CommittedBatchBytes counts the batch bytes of decided blocks.
	CommittedBatchBytes uint64
	// CrossSiteBatchBytes counts the batch bytes sent to other sites.
	CrossSiteBatchBytes uint64
}

// IsReady returns Status.Ready.
func (r *Replica) IsReady() bool {
	return (r.hasRejoined() || r.rejoin.canServeReads) && !r.isFarBehind() && !r.isSuspended() && r.stopDeadline == 0 && r.failure == nil && r.applied.height >= r.rejoin.height
}

// GetStatus returns a snapshot that shares no mutable state with the replica.
func (r *Replica) GetStatus() Status {
	active := r.getActive()
	round := active.machine.GetRound()
	status := Status{
		Name: r.config.Name, Ready: r.IsReady(), Signing: r.isVotingDurably(), SigningDetail: r.describeSigning(),
		Height: r.applied.height, BlockHash: r.applied.hash, BlockTimeMs: r.applied.timeMs, NetworkHeight: r.peers.networkHeight,
		Epoch: active.epoch, Round: round, Step: active.machine.GetStep(), Proposer: active.getProposer(),
		HasProposal: active.machine.GetProposal(round) != nil,
		Prevoters:   active.machine.GetVoters(round, chain.StepPrevote), Precommitters: active.machine.GetVoters(round, chain.StepPrecommit),
		Peers: make([]PeerStatus, len(active.epoch.Validators)), SiteRoundTrips: r.router.Links.CopyRoundTrips(), Counters: r.counters,
	}
	for index, validator := range active.epoch.Validators {
		if p := r.peers.byName[validator.Name]; p != nil {
			status.Peers[index] = PeerStatus{Connected: true, Signing: p.fenceHeight <= p.height && !p.isStopping, Height: p.height, ClockOffset: p.clockOffset}
		}
		if r.isAbsent(index) {
			status.Absent.Set(index)
		}
	}
	pooledCount, pooledBytes := r.mempool.GetSize()
	waitingCount, waitingBytes := r.pacer.GetSize()
	status.MempoolBatches, status.MempoolBytes = pooledCount+waitingCount, pooledBytes+waitingBytes
	status.Counters.BlockSyncs, status.Counters.BlockSyncMicros = r.blockLog.syncCount, toMicros(r.blockLog.syncTime)
	status.Counters.SigningSyncs, status.Counters.SigningSyncMicros = r.signingLog.syncCount, toMicros(r.signingLog.syncTime)
	frameCounts := r.outbox.FrameCounts
	status.Counters.ConsensusFrames, status.Counters.DataFrames = frameCounts[relay.ClassConsensus], frameCounts[relay.ClassData]
	status.Counters.ControlFrames, status.Counters.CrossSiteBatchBytes = frameCounts[relay.ClassControl], r.router.CrossSiteBatchBytes
	return status
}

func (c *Counters) addStages(decided *candidate, now time.Duration) {
	precommittedAt := cmp.Or(decided.precommittedAt, now)
	c.ProposalMicros += toMicros(decided.arrivedAt - decided.proposedAt)
	c.ExecutionMicros += toMicros(decided.executedAt - decided.arrivedAt)
	c.PrecommitMicros += toMicros(precommittedAt - decided.executedAt)
	c.DecisionMicros += toMicros(now - precommittedAt)
}

func toMicros(duration time.Duration) uint64 { return uint64(max(duration, 0).Microseconds()) }
