package prepared

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// GetMaxCost is GetCost for a pending batch, of which it is not known yet whether it pays from Cancels alone.
func GetMaxCost(batch *chain.Batch) quota.Cost {
	cost, operationCount := GetCost(batch)
	if operationCount > 0 && cost.HasOnlyCancels(operationCount) {
		cost[quota.Cancels] = cost.ConvertToCancels()[quota.Cancels]
	}
	return cost
}
