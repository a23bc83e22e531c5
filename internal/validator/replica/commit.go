package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/store"
)

const (
	// recentHeaderCount covers the headers that the schedules of all heights in flight depend on.
	recentHeaderCount = 16
	// decidedCandidateCount blocks stay in memory for peers that are still fetching their batches.
	decidedCandidateCount = 4
)

// chainState is the decided chain. A block is decided once its certificate is known, and applied, which
// makes it visible to clients, once the block log has synced that certificate.
type chainState struct {
	tip        blockReference
	applied    blockReference
	unapplied  []unappliedBlock
	progressAt time.Duration // When tip last changed.
	headers    []*chain.Header
	decided    []*candidate
	epochs     *chain.EpochHistory
	// storedBlocks holds the undecided blocks that the block log held at start.
	storedBlocks []*chain.Block
	// unsupportedVersion is set when the next height needs a newer binary.
	unsupportedVersion error
}

type unappliedBlock struct {
	reference blockReference
	block     *chain.CommittedBlock
	position  store.Position
}

// decideCandidate ends the active height with a block that consensus has decided.
func (r *Replica) decideCandidate(state *heightState, certificate *chain.Certificate) {
	c := state.findCandidate(certificate.BlockHash)
	r.counters.HeightsDecided++
	r.counters.addStages(c, r.now)
	r.logStages(state, c)
	r.counters.RoundsDecided += uint64(certificate.Round) + 1
	for round := max(0, certificate.Round-2); round <= certificate.Round; round++ {
		if state.machine.IsSplit(round) {
			r.counters.SplitRounds++
		}
	}
	if certificate.Round > 0 {
		r.log.Info("height needed several rounds", "height", state.height, "round", certificate.Round, "first_proposer", state.epoch.Validators[state.schedule.GetProposer(0)].Name)
	}
	if certificate.Round == 0 && c.precommittedAt != 0 {
		r.observePrecommitCycle(r.now-c.precommittedAt, c.precommittedAt-cmp.Or(state.quorumAt, c.precommittedAt))
	}
	r.markSeen(state.height, r.router.ListVoters(state.height))
	r.suspendFailedProposers(state, c.manifest.Header.Round)
	r.adaptProposeTimeout(state, certificate.Round)
	r.decideBlock(c, certificate)
}

// logStages logs at debug level when the block passed each stage, in microseconds after its time.
func (r *Replica) logStages(state *heightState, c *candidate) {
	getOffset := func(instant time.Duration) uint64 { return toMicros(instant - c.proposedAt) }
	r.log.Debug("height decided", "height", state.height, "time_ms", c.timeMs, "proposer_site", state.epoch.Validators[c.block.Header.Proposer].Site,
		"batch_bytes", c.batchBytes, "arrived", getOffset(c.arrivedAt), "assembled", getOffset(c.assembledAt), "executed", getOffset(c.executedAt),
		"precommitted", getOffset(c.precommittedAt), "decided", getOffset(r.now))
}

// decideBlock makes the executed candidate c the tip.
func (r *Replica) decideBlock(c *candidate, certificate *chain.Certificate) {
	header, execution := c.block.Header, c.execution
	block := &chain.CommittedBlock{Block: c.block, Certificate: certificate, Results: execution.Results, Tree: execution.Tree}
	position := r.store.AppendCommit(block, r.recordEpoch(execution))
	r.requestBlockSync(position)
	r.unapplied = append(r.unapplied, unappliedBlock{c.blockReference, block, position})

	r.tip, r.progressAt, r.catchUp.behindSince = c.blockReference, r.now, 0
	r.headers = appendBounded(r.headers, header, recentHeaderCount)
	c.parentExecution = nil
	r.decided = appendBounded(r.decided, c, decidedCandidateCount)
	r.counters.CommittedBatchBytes += uint64(c.batchBytes)
	r.pacer.RecordCommit(c.batchBytes)
	r.mempool.Update(c.block.BatchIDs, header.TimeMs)
	r.evidence = slices.DeleteFunc(r.evidence, func(evidence chain.Evidence) bool { return hasEvidenceFor(c.block.Evidence, evidence.Key) })
	r.storedBlocks = slices.DeleteFunc(r.storedBlocks, func(stored *chain.Block) bool { return stored.Header.Height <= header.Height })
	r.syncer.RemoveBlock(header.Height)
	r.heights = slices.Delete(r.heights, 0, 1)
	r.moveWindow(position)
}

// recordEpoch returns the epoch that execution starts, or nil.
func (r *Replica) recordEpoch(execution *ledger.Execution) *chain.Epoch {
	epoch := execution.NextEpoch
	if epoch.Number == r.epochs.GetLatest().Number {
		return nil
	}
	r.epochs.AppendTrusted(epoch)
	r.log.Info("epoch scheduled", "epoch", epoch.Number, "start_height", epoch.StartHeight, "validators", len(epoch.Validators))
	return epoch
}

func (r *Replica) applySyncedBlocks() {
	for len(r.unapplied) > 0 && r.unapplied[0].position <= r.blockLog.synced {
		next := r.unapplied[0]
		if err := r.ledger.Commit(next.reference.execution, next.block.Header); err != nil {
			r.fail(fmt.Errorf("apply block %d: %w", next.reference.height, err))
			return
		}
		r.unapplied = slices.Delete(r.unapplied, 0, 1)
		r.applied, r.outbox.SenderHeight = next.reference, next.reference.height
		r.counters.OperationsApplied += uint64(len(next.block.Results))
		r.pruneSigningLog()
		r.env.OnCommit(next.block)
	}
	r.stopIfUnsupported()
}

func appendBounded[T any](elements []T, element T, maxLength int) []T {
	elements = append(elements, element)
	return slices.Delete(elements, 0, max(0, len(elements)-maxLength))
}
