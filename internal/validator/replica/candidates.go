package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// blockReference is what a child needs to know of its parent.
type blockReference struct {
	height uint64
	hash   chain.Hash
	timeMs int64
	// proposedAt estimates, on the local monotonic clock, when the block was proposed.
	proposedAt time.Duration
	execution  *ledger.Execution // nil for the ledger's state at start.
	isFull     bool              // The block may have had no capacity for a pending batch.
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

	validity      consensus.Validity
	validationErr error // Why the block can never be valid.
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
		c.validationErr = fmt.Errorf("manifest names %d batches, more than any block holds", len(manifest.BatchIDs))
		return
	}
	c.batches = make(map[chain.Hash]*chain.Batch, len(manifest.BatchIDs))
	for _, id := range manifest.BatchIDs {
		c.batches[id] = nil
	}
	if c.missingCount = len(c.batches); c.missingCount != len(manifest.BatchIDs) {
		c.validationErr = errors.New("manifest names a batch twice")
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
	if c.missingCount == 0 || c.validationErr != nil {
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
			c.validationErr = fmt.Errorf("batches exceed %d bytes", chain.MaxBlockBytesLimit)
		}
	}
}

// updateCandidates keeps the candidates that the machine may need, and completes and validates them.
func (r *Replica) updateCandidates(state *heightState) {
	hashes := state.machine.ListBlockHashes()
	state.candidates = slices.DeleteFunc(state.candidates, func(c *candidate) bool { return !slices.Contains(hashes, c.hash) && c.hash != state.unsentProposal })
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
			r.fail(newDivergenceError(state.height, c.validationErr))
		}
	}
}
