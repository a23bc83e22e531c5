package pipeline

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
)

// blockOverheadBytes exceeds the largest header plus chain.MaxBlockEvidence.
const blockOverheadBytes = 6 << 10

// maxPrevotedBlocks bounds the memory and the disk that a height with many failed rounds takes.
const maxPrevotedBlocks = 16

var errParentLost = errors.New("parent is not the committed block")

// candidate is a block that a height may decide, on its way from a hash to an executed block.
type candidate struct {
	commitlog.BlockReference
	*batches.Assembly
	block *chain.Block // Set once no batch is missing.
	fetch fetchState
	// isIncomplete means that the machine waits for the block, which lacks batches.
	isIncomplete bool

	// The monotonic times at which the block passed each stage.
	arrivedAt, assembledAt, executedAt, precommittedAt monotonic.Optional

	validity consensus.Validity
	// job is the latest execution. Execution is its result, once that has matched the header.
	job *commitlog.ExecutionJob
}

// assembler creates candidates and takes them through their stages.
type assembler struct {
	env  *component.Environment
	log  *commitlog.Log
	pool *batches.Pool
}

// getCandidate returns the candidate for hash, and creates it if needed.
func (a assembler) getCandidate(now time.Duration, state *heightState, hash chain.Hash) *candidate {
	if c := state.findCandidate(hash); c != nil {
		return c
	}
	c := &candidate{
		BlockReference: commitlog.BlockReference{Height: state.height, Hash: hash}, Assembly: a.pool.OpenAssembly(),
	}
	state.candidates = append(state.candidates, c)
	if block := a.log.FindStoredBlock(state.height, hash); block != nil {
		a.setBlock(now, c, block)
	}
	return c
}

// keepCandidates drops the candidates of state that hashes does not name.
func (a assembler) keepCandidates(state *heightState, hashes ...chain.Hash) {
	state.candidates = slices.DeleteFunc(state.candidates, func(c *candidate) bool {
		isDropped := !slices.Contains(hashes, c.Hash)
		if isDropped {
			a.pool.CloseAssembly(c.Assembly)
		}
		return isDropped
	})
}

func (a assembler) setBlock(now time.Duration, c *candidate, block *chain.Block) {
	if c.SetBlock(block) {
		a.recordArrival(now, c, block.Header)
	}
}

// recordArrival follows each new list of the candidate's batches.
func (a assembler) recordArrival(now time.Duration, c *candidate, header *chain.Header) {
	c.fetch = fetchState{waiters: c.fetch.waiters}
	if !c.arrivedAt.IsSet() {
		c.arrivedAt.Set(now)
		c.TimeMs = header.TimeMs
		c.ProposedAt = commitlog.EstimateProposalTime(a.env, now, header.TimeMs)
		a.pool.RecordProposal(now, c.ProposedAt, header.Proposer)
	}
}

// executeFunction starts an execution while the ledger is idle.
type executeFunction func(parent *ledger.Execution, input ledger.Input) *commitlog.ExecutionJob

// validateCandidate assembles and executes c as soon as its batches, its parent and the ledger allow.
func (a assembler) validateCandidate(
	view component.View, heights window, c *candidate, execute executeFunction,
) consensus.Validity {
	if c.Err != nil {
		return consensus.Invalid
	}
	if c.Manifest == nil {
		return consensus.Unknown
	}
	if c.block == nil {
		c.block = c.BuildBlock()
		c.assembledAt.Set(a.env.Clock.GetMonotonic())
	}
	parent, parentHash := a.log.GetTip(), c.Manifest.Header.ParentHash
	if lower := heights.findHeight(c.Height - 1); lower != nil {
		if lower.getValidity(parentHash) != consensus.Valid {
			return consensus.Unknown
		}
		parent = lower.findCandidate(parentHash).BlockReference
	} else if parentHash != parent.Hash {
		c.Err = errParentLost
		return consensus.Invalid
	}
	if c.block == nil {
		return consensus.Unknown
	}
	if c.job == nil || c.job.Parent != parent.Execution {
		c.Execution = nil
		c.job = a.startExecution(heights.findHeight(c.Height), c, parent, execute)
	}
	if c.Execution == nil && c.job != nil && c.job.IsDone {
		a.checkExecution(view, c)
	}
	switch {
	case c.Err != nil:
		a.env.Emit(event.BlockInvalid{Height: c.Height, Hash: c.Hash, Err: c.Err})
		return consensus.Invalid
	case c.Execution == nil:
		return consensus.Unknown
	}
	return consensus.Valid
}

// startExecution returns nil if the ledger is busy or the disk far behind, or if it sets c.Err.
func (a assembler) startExecution(
	state *heightState, c *candidate, parent commitlog.BlockReference, execute executeFunction,
) *commitlog.ExecutionJob {
	orderJob := state.findOrderJob(c.block.Header, parent)
	if orderJob == nil && a.log.IsExecuting() || a.log.IsBacklogFull() {
		return nil
	}
	if c.Err = a.checkBlock(state, c, parent); c.Err != nil {
		return nil
	}
	if orderJob != nil {
		return orderJob
	}
	input := ledger.NewInput(c.block, state.epoch)
	input.IsProposal = true
	return execute(parent.Execution, input)
}

// checkExecution sets c.Err or c.Execution from the finished job, unless that has met a local failure.
func (a assembler) checkExecution(view component.View, c *candidate) {
	switch err := c.job.Err; {
	case errors.Is(err, ledger.ErrInvalidBlock):
		c.Err = err
	case err != nil:
		a.env.RecordFailure(fmt.Errorf("execute block %d: %w", c.Height, err))
	default:
		execution := c.job.Result.SelectResults(c.block)
		if c.Err = commitlog.CheckExecution(c.block.Header, execution); c.Err == nil {
			a.acceptExecution(view, c, execution)
			a.saveEarly(c)
		}
	}
}

func (a assembler) acceptExecution(view component.View, c *candidate, execution *ledger.Execution) {
	c.Execution = execution
	c.executedAt.Set(a.env.Clock.GetMonotonic())
	a.env.Emit(event.BlockExecuted{Height: c.Height, Hash: c.Hash, ParentHash: c.block.Header.ParentHash})
	c.IsFull = isFullBlock(c, view.Epoch)
}

// isFullBlock reports whether c may have had no capacity for a pending batch.
func isFullBlock(c *candidate, epoch *chain.Epoch) bool {
	return c.CountBytes()+chain.MaxBatchBytes+blockOverheadBytes > epoch.Parameters.MaxBlockBytes
}

// saveEarly starts to save a block of round 0, so that it is durable by the time of a precommit. Later
// rounds may be many, and save their block only to vote for it.
func (a assembler) saveEarly(c *candidate) {
	if c.block.Header.Round == 0 {
		a.log.SaveBlock(c.block)
	}
}

// keepPrevotedBlock keeps the block of prevote until its height is decided, and returns the sequence number that
// prevote waits for. Another validator may lock on the block unseen, and its standby then has the lock without the
// block. In round 0 nothing waits, since saveEarly has started the sync.
func (a assembler) keepPrevotedBlock(state *heightState, prevote chain.Ballot) blocklog.Sequence {
	if len(state.prevotedHashes) == maxPrevotedBlocks {
		return 0
	}
	if !slices.Contains(state.prevotedHashes, prevote.BlockHash) {
		state.prevotedHashes = append(state.prevotedHashes, prevote.BlockHash)
	}
	if prevote.Round == 0 {
		return 0
	}
	return a.log.SaveBlock(state.findCandidate(prevote.BlockHash).block)
}

// checkBlock applies the validity rules that need no execution.
func (a assembler) checkBlock(state *heightState, c *candidate, parent commitlog.BlockReference) error {
	header, parameters := c.Manifest.Header, state.epoch.Parameters
	_, isAbsentInRange := state.epoch.SumStake(header.Absent)
	size := len(codec.Encode(&chain.Block{Manifest: c.Manifest})) + c.CountBytes()
	switch {
	case header.ChainID != a.env.ChainID || header.Height != state.height || header.EpochHash != state.epoch.GetHash():
		return errors.New("header names another chain, height or epoch")
	case header.Round < 0 || !state.schedule.IsCandidate(header.Round, header.Proposer):
		return fmt.Errorf("validator %d is no proposer of round %d", header.Proposer, header.Round)
	case header.TimeMs < getEarliestChildTime(parent, parameters):
		return fmt.Errorf("time %d ms is too soon after the parent's %d ms", header.TimeMs, parent.TimeMs)
	case !isAbsentInRange:
		return errors.New("absent validators are outside the epoch")
	case size > parameters.MaxBlockBytes:
		return fmt.Errorf("block has %d bytes; the limit is %d", size, parameters.MaxBlockBytes)
	}
	for _, evidence := range c.Manifest.Evidence {
		if err := evidence.Verify(a.env.GetIncarnation(), a.env.Verifier); err != nil {
			return err
		}
	}
	return nil
}

func getEarliestChildTime(parent commitlog.BlockReference, parameters chain.Parameters) int64 {
	return parent.TimeMs + max(1, parameters.MinBlockIntervalMs)
}
