package quota

import "github.com/wickerline/wickerline/chain"

// A penalty depends on a batch's results. It follows the block's last Charge, so that a proposer knows what fits without
// executing it. See journal/decisions/storage/disk-budget.md.

const (
	// coldLookupWeight counts toward Load for a record that may be on disk only: two pages.
	coldLookupWeight = 8 << 10
	// coldCancelWeight replaces it for a batch that pays from Cancels alone.
	coldCancelWeight = 64
	// returnLookups are those of the original and of its eight possible earlier returns.
	returnLookups = 9
	// CachedHeights is the age in blocks, about four minutes under load, up to which a record counts as cached.
	CachedHeights = 4096
	// maxLookupDebtMs and maxWasteDebtMs bound the overdraft that a penalty causes, in time to refill.
	maxLookupDebtMs = 5000
	maxWasteDebtMs  = 1000
	// Before protocol 5, an operation that is refused, rejected or repeated counts wasteFactor times toward Volume.
	wasteFactor = 16
)

// ChargeLookups takes the penalty for the records that batch, which has cost, has read. lookupCount is
// CountLookups(batch). countOldRecords returns how many of those of the operation at index are older than CachedHeights.
func (m *Meter) ChargeLookups(
	batch *chain.Batch, cost Cost, lookupCount int, results []chain.Result, countOldRecords func(index int) int,
) {
	var coldCount, cachedCount int64
	mayHaveReturn := lookupCount >= len(results)+returnLookups // Saves a cache miss on each settled operation.
	for index := range results {
		result := &results[index]
		// Any other new success has found no record, or only that of an open hold.
		if result.IsRepeat() || !result.Outcome.IsSuccess() || mayHaveReturn && batch.Operations[index].Kind == chain.KindReturn {
			oldCount := countOldRecords(index)
			coldCount += int64(oldCount)
			if oldCount == 0 && result.IsRepeat() {
				cachedCount++
			}
		}
	}
	penalty := Cost{Load: coldLookupWeight*coldCount + repeatWeight*cachedCount}
	if cost[Load] == 0 {
		penalty = Cost{Cancels: min(cost[Cancels], 1) * coldCancelWeight * coldCount}
	}
	m.chargePenalty(batch.Signer, penalty, maxLookupDebtMs)
}

// CountLookups returns the most identifiers and originals that the operations of batch look up. From protocol 5 on, the
// limits on the operations of a block apply to this number.
func CountLookups(batch *chain.Batch) (count int) {
	for index := range batch.Operations {
		count += countOperationLookups(&batch.Operations[index])
	}
	return count
}

func countOperationLookups(operation *chain.Operation) int {
	count := 1 + countIdempotencyKeys(operation)
	switch operation.Kind {
	case chain.KindGroup:
		count += operation.CountLegs()
	case chain.KindWithdraw:
		_, group := operation.GetWithdrawnGroup()
		count += group.CountLegs()
	case chain.KindReturn:
		count += returnLookups
	}
	return count
}

// ChargeWaste takes the penalty of protocols 2 to 4 for the results of a batch with cost.
func (m *Meter) ChargeWaste(signer string, cost Cost, results []chain.Result) {
	if cost[Volume] == 0 {
		return
	}
	var penalty Cost
	var wastedCount int64
	for _, result := range results {
		if result.IsRepeat() {
			penalty[Load] += repeatWeight
		}
		if result.IsRepeat() || result.Outcome == chain.OutcomeRejected || result.Outcome == chain.OutcomeRefused {
			wastedCount++
		}
	}
	penalty[Volume] = (wasteFactor - 1) * cost[Volume] * wastedCount / int64(max(1, len(results)))
	m.chargePenalty(signer, penalty, maxWasteDebtMs)
}

func (m *Meter) chargePenalty(signer string, penalty Cost, maxDebtMs int64) {
	for index, amount := range penalty {
		if bucket := Bucket(index); amount > 0 {
			p := m.getPayer(signer)
			p.used[bucket] += max(0, min(amount*scale, p.getLevel(bucket)+p.getRate(bucket)*maxDebtMs))
		}
	}
}
