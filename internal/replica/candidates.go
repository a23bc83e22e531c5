package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/consensus"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/store"
	"github.com/wickerline/wickerline/internal/wire"
)

// blockReference is what a child needs to know of its parent.
type blockReference struct {
	height uint64
	hash   chain.Hash
	timeMs int64
	// proposedAt estimates, on the local monotonic clock, when the block was proposed.
	proposedAt time.Duration
	execution  *ledger.Execution // nil for the ledger's state at start.
	isFull     bool              // The block may have had no room for a pending batch.
}

// candidate is a block that a height may decide, on its way from a hash to an executed block.
type candidate struct {
	blockReference
	outline  *outline // Only until manifest is known.
	manifest *chain.Manifest
	// batches has a key for each batch of manifest; the value is nil until the batch arrives.
	batches      map[chain.Hash]*chain.Batch
	missingCount int
	batchBytes   int
	block        *chain.Block // Set once no batch is missing.
	fetch        fetchState

	// The monotonic times at which the block passed each stage; 0 if it has not.
	arrivedAt, assembledAt, executedAt, precommittedAt time.Duration

	validity consensus.Validity
	defect   error // Why the block can never be valid.
	// parentExecution is what execution was built on.
	parentExecution *ledger.Execution
}

func (s *heightState) findCandidate(hash chain.Hash) *candidate {
	for _, c := range s.candidates {
		if c.hash == hash {
			return c
		}
	}
	return nil
}

func (s *heightState) getValidity(hash chain.Hash) consensus.Validity {
	if c := s.findCandidate(hash); c != nil {
		return c.validity
	}
	return consensus.Unknown
}

// getCandidate returns the candidate for hash, and creates it if needed.
func (r *Replica) getCandidate(state *heightState, hash chain.Hash) *candidate {
	if c := state.findCandidate(hash); c != nil {
		return c
	}
	c := &candidate{blockReference: blockReference{height: state.height, hash: hash}}
	state.candidates = append(state.candidates, c)
	for _, block := range r.storedBlocks {
		if block.Header.Height == state.height && block.Header.ComputeHash() == hash {
			r.setBlock(c, block)
		}
	}
	return c
}

func (r *Replica) setBlock(c *candidate, block *chain.Block) {
	r.setManifest(c, block.Manifest)
	for _, batch := range block.Batches {
		c.addBatch(batch)
	}
}

func (r *Replica) setManifest(c *candidate, manifest *chain.Manifest) {
	if c.manifest != nil {
		return
	}
	c.manifest, c.outline = manifest, nil
	r.recordArrival(c, manifest.Header)
	if len(manifest.BatchIDs) > wire.MaxBlockBatches {
		c.defect = fmt.Errorf("manifest names %d batches, more than any block holds", len(manifest.BatchIDs))
		return
	}
	c.batches = make(map[chain.Hash]*chain.Batch, len(manifest.BatchIDs))
	for _, id := range manifest.BatchIDs {
		c.batches[id] = nil
	}
	if c.missingCount = len(c.batches); c.missingCount != len(manifest.BatchIDs) {
		c.defect = errors.New("manifest names a batch twice")
	}
}

func (r *Replica) recordArrival(c *candidate, header *chain.Header) {
	c.fetch = fetchState{waiters: c.fetch.waiters}
	if c.arrivedAt == 0 {
		c.arrivedAt, c.timeMs, c.proposedAt = r.now, header.TimeMs, r.estimateProposalTime(header.TimeMs)
	}
}

// isWaitingForBatches reports whether the candidate knows of batches that it lacks.
func (c *candidate) isWaitingForBatches() bool {
	return c.missingCount > 0 || c.outline != nil && c.outline.missingCount > 0
}

func (c *candidate) isMissing(id chain.Hash) bool {
	if c.outline != nil {
		return c.outline.isMissing(chain.Shorten(id))
	}
	if c.missingCount == 0 || c.defect != nil {
		return false
	}
	batch, isNamed := c.batches[id]
	return isNamed && batch == nil
}

// addBatch takes a verified batch if the candidate lacks it.
func (c *candidate) addBatch(batch *chain.Batch) {
	if c.outline != nil {
		c.outline.addBatch(batch)
	} else if c.isMissing(batch.ID) {
		c.batches[batch.ID] = batch
		c.missingCount--
		if c.batchBytes += len(batch.Encoded); c.batchBytes > chain.MaxBlockBytesLimit {
			c.defect = fmt.Errorf("batches exceed %d bytes", chain.MaxBlockBytesLimit)
		}
	}
}

// updateCandidates keeps the candidates that the machine may need, and completes and validates them.
func (r *Replica) updateCandidates(state *heightState) {
	hashes := state.machine.ListBlockHashes()
	state.candidates = slices.DeleteFunc(state.candidates, func(c *candidate) bool { return !slices.Contains(hashes, c.hash) && !r.isProposing(c.hash) })
	for _, hash := range hashes {
		r.getCandidate(state, hash)
	}
	for _, c := range state.candidates {
		r.resolveOutline(c)
		r.serveFetchWaiters(c)
		if c.validity = r.validateCandidate(state, c); c.validity == consensus.Unknown && c.block == nil {
			r.fetchCandidate(state, c)
		}
	}
	if certificate := state.machine.GetCommitCertificate(); certificate != nil && state == r.getActive() {
		if c := state.findCandidate(certificate.BlockHash); c.validity == consensus.Invalid {
			r.fail(newDivergenceError(state.height, c.defect))
		}
	}
}

func (r *Replica) validateCandidate(state *heightState, c *candidate) consensus.Validity {
	if c.defect != nil {
		return consensus.Invalid
	}
	if c.manifest == nil {
		return consensus.Unknown
	}
	if c.block == nil && c.missingCount == 0 {
		c.block, c.assembledAt = &chain.Block{Manifest: c.manifest}, r.env.Clock.GetMonotonic()
		for _, id := range c.manifest.BatchIDs {
			c.block.Batches = append(c.block.Batches, c.batches[id])
		}
	}
	parent := &r.tip
	if parentHash := c.manifest.Header.ParentHash; state != r.getActive() {
		parentCandidate := r.findHeight(state.height - 1).findCandidate(parentHash)
		if parentCandidate == nil || parentCandidate.validity != consensus.Valid {
			return consensus.Unknown
		}
		parent = &parentCandidate.blockReference
	} else if parentHash != r.tip.hash {
		c.defect = errParentLost
		return consensus.Invalid
	}
	if c.block == nil {
		return consensus.Unknown
	}
	if c.execution == nil || c.parentExecution != parent.execution {
		if err := r.executeCandidate(state, c, parent); err != nil {
			r.fail(fmt.Errorf("execute block %d: %w", state.height, err))
			return consensus.Unknown
		}
	}
	if c.defect != nil {
		r.log.Warn("invalid block", "height", state.height, "block", c.hash, "error", c.defect)
		return consensus.Invalid
	}
	return consensus.Valid
}

var errParentLost = errors.New("parent is not the committed block")

// executeCandidate sets c.defect or c.execution. An error is a local failure, not a verdict.
func (r *Replica) executeCandidate(state *heightState, c *candidate, parent *blockReference) error {
	if c.defect = r.checkBlock(state, c, parent); c.defect != nil {
		return nil //nolint:nilerr // An invalid block is a verdict, not a failure.
	}
	execution, err := r.executeBlock(parent.execution, c.block)
	if err != nil {
		return err
	}
	if c.defect = checkExecution(c.block.Header, execution); c.defect == nil {
		r.acceptExecution(c, parent, execution)
		r.saveEarly(c)
	}
	return nil
}

func (r *Replica) acceptExecution(c *candidate, parent *blockReference, execution *ledger.Execution) {
	c.execution, c.parentExecution, c.executedAt = execution, parent.execution, r.env.Clock.GetMonotonic()
	c.isFull = c.batchBytes+chain.MaxBatchBytes+blockOverheadBytes > r.getActive().epoch.Parameters.MaxBlockBytes
}

// saveEarly starts to save a block of round 0, so that it is durable by the time of a precommit. Later
// rounds may be many, and save their block only to precommit it.
func (r *Replica) saveEarly(c *candidate) {
	if c.block.Header.Round == 0 {
		r.saveBlock(c)
	}
}

// saveBlock returns the position of the block log that covers the block.
func (r *Replica) saveBlock(c *candidate) store.Position {
	position := r.store.AppendBlock(c.block)
	r.requestBlockSync(position)
	return position
}

// checkBlock applies the validity rules that need no execution.
func (r *Replica) checkBlock(state *heightState, c *candidate, parent *blockReference) error {
	header, parameters := c.manifest.Header, state.epoch.Parameters
	_, isAbsentInRange := state.epoch.SumStake(header.Absent)
	size := len(codec.Encode(&chain.Block{Manifest: c.manifest})) + c.batchBytes
	switch {
	case header.ChainID != r.config.ChainID || header.Height != state.height || header.EpochHash != state.epoch.GetHash():
		return errors.New("header names another chain, height or epoch")
	case header.Round < 0 || header.Proposer != state.schedule.GetProposer(header.Round):
		return fmt.Errorf("validator %d is not the proposer of round %d", header.Proposer, header.Round)
	case header.TimeMs < getEarliestChildTime(parent, parameters):
		return fmt.Errorf("time %d ms is too soon after the parent's %d ms", header.TimeMs, parent.timeMs)
	case !isAbsentInRange:
		return errors.New("absent validators are outside the epoch")
	case size > parameters.MaxBlockBytes:
		return fmt.Errorf("block has %d bytes; the limit is %d", size, parameters.MaxBlockBytes)
	}
	for _, evidence := range c.manifest.Evidence {
		if err := evidence.Verify(r.config.ChainID, r.env.Verifier); err != nil {
			return err
		}
	}
	return nil
}

func getEarliestChildTime(parent *blockReference, parameters chain.Parameters) int64 {
	return parent.timeMs + max(1, parameters.MinBlockIntervalMs)
}

func (r *Replica) executeBlock(parent *ledger.Execution, block *chain.Block) (*ledger.Execution, error) {
	return r.ledger.Execute(parent, ledger.Input{Height: block.Header.Height, TimeMs: block.Header.TimeMs, Batches: block.Batches, Evidence: block.Evidence})
}

func checkExecution(header *chain.Header, execution *ledger.Execution) error {
	switch {
	case header.OperationCount != len(execution.Results) || header.ResultsRoot != execution.Tree.GetRoot():
		return fmt.Errorf("results root is %s; local execution gives %s", header.ResultsRoot, execution.Tree.GetRoot())
	case header.StateHash != execution.StateHash:
		return fmt.Errorf("state hash is %s; local execution gives %s", header.StateHash, execution.StateHash)
	case header.NextEpochHash != execution.NextEpoch.GetHash():
		return fmt.Errorf("next epoch is %s; local execution gives %s", header.NextEpochHash, execution.NextEpoch.GetHash())
	}
	return nil
}

func newDivergenceError(height uint64, cause error) error {
	return fmt.Errorf("local state diverges from the certified block at height %d (%w); empty the data directory and start again to rebuild it from peers", height, cause)
}
