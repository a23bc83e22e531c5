package event

import (
	"time"

	"github.com/wickerline/wickerline/chain"
)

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
	// only batches or blocks; ControlFrames, the rest. The outbox counts these.
	ConsensusFrames uint64
	DataFrames      uint64
	ControlFrames   uint64
	// The stages of the heights counted in HeightsDecided, in microseconds: from the block time to the
	// proposal's arrival, to the end of execution, to the own precommit, and to the decision.
	ProposalMicros, ExecutionMicros, PrecommitMicros, DecisionMicros uint64
	// BatchWaitMicros is the part of ExecutionMicros in which a batch was missing.
	BatchWaitMicros uint64
	// The number and total duration of the syncs of each log.
	BlockSyncs, BlockSyncMicros, SigningSyncs, SigningSyncMicros uint64
	// CommittedBatchBytes counts the batch bytes of decided blocks.
	CommittedBatchBytes uint64
	// BatchesPulled counts the batches requested after a peer's report, and DirectExchanges the starts of one.
	BatchesPulled, DirectExchanges uint64
	// BatchesTakenOver counts the batches carried as a backup.
	BatchesTakenOver uint64
	// CrossSiteBatchBytes counts the batch bytes sent to other sites. The outbox counts these.
	CrossSiteBatchBytes uint64
}

// CountEvent adds reported to the counters that cover its kind.
func (c *Counters) CountEvent(reported Event) {
	switch e := reported.(type) {
	case HeightDecided:
		c.HeightsDecided++
		c.RoundsDecided += uint64(e.Round) + 1
		c.SplitRounds += uint64(e.SplitRoundCount)
		c.ProposalMicros += toMicros(e.Arrived)
		c.BatchWaitMicros += toMicros(e.Assembled - e.Arrived)
		c.ExecutionMicros += toMicros(e.Executed - e.Arrived)
		c.PrecommitMicros += toMicros(e.Precommitted - e.Executed)
		c.DecisionMicros += toMicros(e.Decided - e.Precommitted)
	case VoteSigned:
		c.VotesSigned++
		if e.Step == chain.StepPrevote && e.BlockHash.IsZero() {
			c.NilPrevotes++
		}
	case BlockDecided:
		c.CommittedBatchBytes += uint64(e.BatchBytes)
	case BlockApplied:
		c.OperationsApplied += uint64(len(e.Results))
	case BlockDownloaded:
		c.BlocksSynced++
	case SnapshotInstalled:
		c.SnapshotsInstalled++
	case BatchesFetched:
		c.BatchesFetched += uint64(e.Count)
	case BatchesPulled:
		c.BatchesPulled += uint64(e.Count)
	case BatchesTakenOver:
		c.BatchesTakenOver += uint64(e.Count)
	case DirectExchangeStarted:
		c.DirectExchanges++
	case Retransmitted:
		c.Retransmissions++
	case MessageRejected, DownloadRejected:
		c.RejectedFrames++
	case BlockLogSynced:
		c.BlockSyncs++
		c.BlockSyncMicros += toMicros(e.Duration)
	case SigningLogSynced:
		c.SigningSyncs++
		c.SigningSyncMicros += toMicros(e.Duration)
	}
}

func toMicros(duration time.Duration) uint64 { return uint64(max(duration, 0).Microseconds()) }
