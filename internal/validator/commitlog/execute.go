package commitlog

import (
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
)

// CheckExecution compares what header claims with the local execution of its block.
func CheckExecution(header *chain.Header, execution *ledger.Execution) error {
	switch {
	case header.OperationCount != len(execution.Results) || header.ResultsRoot != execution.Tree.GetRoot():
		return fmt.Errorf("results root is %s; local execution gives %s", header.ResultsRoot, execution.Tree.GetRoot())
	case header.StateHash != execution.StateHash:
		return fmt.Errorf("state hash is %s; local execution gives %s", header.StateHash, execution.StateHash)
	case header.NextEpochHash != execution.NextEpoch.GetHash():
		return fmt.Errorf("next epoch is %s; local execution gives %s",
			header.NextEpochHash, execution.NextEpoch.GetHash())
	}
	return nil
}

// NewDivergenceError reports that the certified block at height is invalid here, for cause.
func NewDivergenceError(height uint64, cause error) error {
	return fmt.Errorf("local state diverges from the certified block at height %d (%w); "+
		"keep the data directory and follow the runbook for a diverged validator", height, cause)
}
