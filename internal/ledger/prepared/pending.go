package prepared

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// GetReliefCost returns the result of quota.ComputeReliefCost.
func GetReliefCost(batch *chain.Batch) quota.Cost {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return quota.Cost{quota.Cancels: values.reliefCancelCount}
	}
	return quota.ComputeReliefCost(batch)
}

// GetMaxCost is GetCost for a pending batch, of which it is not known yet whether it pays from Cancels alone.
func GetMaxCost(batch *chain.Batch) quota.Cost {
	cost, _ := GetCost(batch)
	cost.Add(GetFoldedIDCounts(batch).ComputeCost(), 1)
	if cost[quota.Cancels] > 0 {
		cost[quota.Cancels] = max(cost[quota.Cancels], GetReliefCost(batch)[quota.Cancels])
	}
	return cost
}
