package replica

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

// validateCandidate assembles and executes c as soon as its batches and its parent allow.
func (r *Replica) validateCandidate(state *heightState, c *candidate) consensus.Validity {
	if c.validationErr != nil {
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
		c.validationErr = errParentLost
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
	if c.validationErr != nil {
		r.log.Warn("invalid block", "height", state.height, "block", c.hash, "error", c.validationErr)
		return consensus.Invalid
	}
	return consensus.Valid
}

var errParentLost = errors.New("parent is not the committed block")

// executeCandidate sets c.validationErr or c.execution. An error is a local failure, not a verdict.
func (r *Replica) executeCandidate(state *heightState, c *candidate, parent *blockReference) error {
	if c.validationErr = r.checkBlock(state, c, parent); c.validationErr != nil {
		return nil //nolint:nilerr // An invalid block is a verdict, not a failure.
	}
	execution, err := r.executeBlock(parent.execution, c.block)
	if err != nil {
		return err
	}
	if c.validationErr = checkExecution(c.block.Header, execution); c.validationErr == nil {
		r.acceptExecution(c, parent, execution)
		r.saveEarly(c)
	}
	return nil
}

func (r *Replica) acceptExecution(c *candidate, parent *blockReference, execution *ledger.Execution) {
	c.execution, c.parentExecution, c.executedAt = execution, parent.execution, r.env.Clock.GetMonotonic()
	c.isFull = c.batchBytes+chain.MaxBatchBytes+blockOverheadBytes > r.getActive().epoch.Parameters.MaxBlockBytes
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
