package apitest

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/readbarrier"
)

// startReadBarrier lets every validator state the sequencer's height. It fails at once on a validator that lacks it.
func (v *Validator) startReadBarrier(_ string, nonce chain.Hash) <-chan readbarrier.Result {
	n := v.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.BarrierCount.Add(1)
	results := make(chan readbarrier.Result, 1)
	height := n.ledger.GetHeight()
	if n.HasNoQuorum.Load() || v.ledger.GetHeight() < height {
		results <- readbarrier.Result{Err: readbarrier.ErrNoQuorum}
		return results
	}
	result := readbarrier.Result{Height: height}
	for _, validator := range n.history.GetAt(height + 1).Validators {
		statement := chain.ReadStatement{Key: validator.ConsensusKey, Height: height}
		incarnationID := n.Genesis.GetIncarnation(n.ChainID).GetID()
		statement.Signature = n.keys[statement.Key].Sign(statement.BuildMessage(incarnationID, nonce))
		result.Proof.AddStatement(nil, statement)
	}
	results <- result
	return results
}
