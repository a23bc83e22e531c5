package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// blockChanges is what the changes of a block cost in quota.Governance, whoever pays.
type blockChanges struct {
	totalCost   int64
	signerCosts map[string]int64
}

// checkBatch returns a *quota.ExceededError if the changes of batch exceed limit, or a quarter of it after an earlier
// batch of their signer.
func (c *blockChanges) checkBatch(batch *chain.Batch, limit int64) error {
	cost, _ := prepared.GetCost(batch)
	amount, signerCost := cost[quota.Governance], c.signerCosts[batch.Signer]
	if amount > 0 && (c.totalCost+amount > limit || signerCost > 0 && signerCost+amount > limit/4) {
		return &quota.ExceededError{Member: batch.Signer, Quota: "of changes in a block"}
	}
	return nil
}

func (c *blockChanges) addBatch(batch *chain.Batch) {
	if cost, _ := prepared.GetCost(batch); cost[quota.Governance] > 0 {
		if c.signerCosts == nil {
			c.signerCosts = map[string]int64{}
		}
		c.totalCost += cost[quota.Governance]
		c.signerCosts[batch.Signer] += cost[quota.Governance]
	}
}
