package apitest

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// LimitVolume returns an Options.InterceptBatch that charges the batches of member, other than cancels, to a bucket
// that begins with debtBytes and refills by the clock.
func LimitVolume(member string, bytesPerSecond, debtBytes int64) func(*Validator, *chain.Batch) (bool, error) {
	start := time.Now()
	isCharged := map[chain.Hash]bool{}
	return func(_ *Validator, batch *chain.Batch) (isTaken bool, err error) {
		cost := prepared.GetMaxCost(batch)
		if batch.Signer != member || cost[quota.Cancels] > 0 || isCharged[batch.ID] {
			return false, nil
		}
		if debtBytes > time.Since(start).Milliseconds()*bytesPerSecond/1000 {
			return true, &quota.ExceededError{Member: member, Quota: quota.Volume.String()}
		}
		isCharged[batch.ID] = true
		debtBytes += cost[quota.Volume]
		return false, nil
	}
}

// CountIDRecords returns the number of IDs that the validator remembers.
func (v *Validator) CountIDRecords() int64 { return int64(v.ledger.GetStatistics().IDs.RecordCount) }
