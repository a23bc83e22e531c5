package quota

import "github.com/wickerline/wickerline/chain"

// Weights in bytes, which a batch pays besides its own size.
const (
	// operationWeight exceeds what a validator stores per operation or batch: an ID record, its index
	// entry, a result or a batch ID.
	operationWeight = 128
	// The following count toward Load only. A signature check takes as long as several transfers.
	signatureWeight = 2048
	treeWeight      = 1024 // An operation that changes the name tree or the records.
	repeatWeight    = 512  // An ID that has an outcome, or a second key, which may need two disk reads.
	// ListedHoldWeight counts toward Load from protocol 3 on, for the further records of a hold and of its end.
	ListedHoldWeight = 3072
	// changeWeight counts toward Governance. Each change validates the whole registry.
	changeWeight = 16 << 10
	// cancelBatchWeight counts toward Cancels, for a batch that pays from that bucket alone. It bounds the signature
	// checks that a member causes beyond its other quotas.
	cancelBatchWeight = 64
	// withdrawBytesPerCancel is the payload for which a withdraw in such a batch pays one more, about a cancel's size.
	withdrawBytesPerCancel = 64
)

// Cost is what a batch takes from each bucket before it executes.
type Cost [BucketCount]int64

// ComputeCost returns the cost of batch to its signer, and its number of operations, legs and cancelled keys.
func ComputeCost(batch *chain.Batch) (cost Cost, operationCount int) {
	var changeCount, secondKeyCount, keyCount int
	operationCount = len(batch.Operations)
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		switch operation.Kind {
		case chain.KindCancel:
			identifierCount := len(operation.ListIdentifiers())
			cost[Cancels] += int64(identifierCount)
			operationCount += identifierCount - 1
		case chain.KindWithdraw: // Its legs keep HasOnlyCancels false.
			_, group := operation.GetWithdrawnGroup()
			cost[Cancels]++
			operationCount += group.CountLegs()
		case chain.KindGovern:
			changeCount++
			cost[Governance] += changeWeight + int64(len(operation.Payload))
		case chain.KindGroup:
			operationCount += operation.CountLegs()
		case chain.KindTransfer, chain.KindIssue, chain.KindRedeem, chain.KindCloseAccount:
		default:
			cost[Load] += treeWeight
		}
		if operation.Approvals != "" {
			cost[Load] += signatureWeight * int64(operation.CountApprovals())
		}
		secondKeyCount += countSecondKeys(operation)
		keyCount += countIdempotencyKeys(operation)
	}
	if changeCount == len(batch.Operations) {
		return Cost{Governance: cost[Governance]}, operationCount
	}
	cost[Volume] = int64(len(batch.Encoded) + operationWeight*(1+operationCount+secondKeyCount+keyCount))
	cost[Load] += signatureWeight + cost[Volume] + repeatWeight*int64(secondKeyCount)
	return cost, operationCount
}

// countIdempotencyKeys counts the keys and aliases of operation and its legs that have their own record. An unused one
// is looked up like a new ID, and a used one makes its operation a repeat.
func countIdempotencyKeys(operation *chain.Operation) (count int) {
	if !operation.HasKeysOrAlias() && operation.Kind != chain.KindGroup {
		return 0
	}
	for range operation.IterateDistinctKeys() {
		count++
	}
	for _, leg := range operation.ListLegs() {
		count += countIdempotencyKeys(&leg)
	}
	return count
}

// FoldedIDCounts counts the operations and legs of a batch that have a chain.FoldedID.
type FoldedIDCounts struct {
	All int
	// Cancelled counts the cancels among them.
	Cancelled int
}

// CountFoldedIDs returns the identifiers that protocol 6 adds to those of batch.
func CountFoldedIDs(batch *chain.Batch) (counts FoldedIDCounts) {
	for index := range batch.Operations {
		counts.addOperation(&batch.Operations[index])
	}
	return counts
}

func (c *FoldedIDCounts) addOperation(operation *chain.Operation) {
	if chain.DeriveFoldedID(operation).Text != "" {
		c.All++
		if operation.Kind == chain.KindCancel {
			c.Cancelled++
		}
	}
	for _, leg := range operation.ListLegs() {
		c.addOperation(&leg)
	}
}

// ComputeCost returns what the identifiers add to the result of ComputeCost. Each costs as much as a key.
func (c FoldedIDCounts) ComputeCost() Cost {
	weight := int64(operationWeight * (c.All + c.Cancelled))
	return Cost{Volume: weight, Load: weight, Cancels: int64(c.Cancelled)}
}

// countSecondKeys counts the keys of operation's precondition.
func countSecondKeys(operation *chain.Operation) (count int) {
	if operation.Precondition == "" {
		return 0
	}
	for _, key := range operation.GetPrecondition().SecondKeys {
		if key != "" {
			count++
		}
	}
	return count
}

// CountRecords returns the most ID records that the operations of batch add.
func CountRecords(batch *chain.Batch) (count int) {
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		switch operation.Kind {
		case chain.KindHold, chain.KindAccept, chain.KindReject, chain.KindReturn, chain.KindCancel:
			count += 2
		case chain.KindGroup:
			count += 1 + 2*operation.CountLegs()
		default:
			count++
		}
		count += countSecondKeys(operation) + countIdempotencyKeys(operation)
	}
	return count
}

// Add adds other, times factor.
func (c *Cost) Add(other Cost, factor int64) {
	for bucket := range c {
		c[bucket] += other[bucket] * factor
	}
}

// ConvertToReplay returns the cost of the same batch to a proposer.
func (c Cost) ConvertToReplay() Cost { return Cost{Replay: c[Load] + c[Governance]} }

// HasOnlyCancels reports whether c is the cost of a batch whose operationCount operations are all cancels.
func (c Cost) HasOnlyCancels(operationCount int) bool { return c[Cancels] == int64(operationCount) }

// ConvertToCancels returns the cost of the same batch of cancels to a signer without Load or Volume, before protocol 6.
func (c Cost) ConvertToCancels() Cost { return Cost{Cancels: c[Cancels] + cancelBatchWeight} }

// ComputeReliefCost returns the cost of batch to a signer without Load or Volume, from protocol 6 on. It is zero unless
// batch has only cancels and withdraws, without the approvals and preconditions that would only add bytes.
func ComputeReliefCost(batch *chain.Batch) Cost {
	cost := Cost{Cancels: cancelBatchWeight}
	for index := range batch.Operations {
		switch operation := &batch.Operations[index]; {
		case operation.Approvals != "" || operation.Precondition != "":
			return Cost{}
		case operation.Kind == chain.KindCancel:
			cost[Cancels] += int64(len(operation.ListIdentifiers()))
		case operation.Kind == chain.KindWithdraw:
			cost[Cancels] += 2 + int64(len(operation.Payload))/withdrawBytesPerCancel
		default:
			return Cost{}
		}
	}
	cost[Cancels] += int64(CountFoldedIDs(batch).Cancelled)
	return cost
}

// ComputeChangeVolume returns what a batch of changes takes from Volume, from protocol 6 on.
func ComputeChangeVolume(batch *chain.Batch) int64 {
	return int64(len(batch.Encoded) + operationWeight*(1+CountLookups(batch)))
}
