package ledger

import (
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// sharedRecordLimit bounds, from protocol 4 on, the open holds of all payers together, and their lists of expired holds
// and returned amounts. Both are in memory. From that number on, each payer is limited to its equal share of it.
const sharedRecordLimit = 2_000_000

// returnedPrefix starts the keys of every payer's list of returned amounts.
const returnedPrefix = "returned/"

func countPrefix(tree *recordTree, prefix string) int {
	return statetree.Records.FindIndex(tree, prefix+"\xff") - statetree.Records.FindIndex(tree, prefix)
}

// selectPayerLimits returns the most open holds of one payer, and records of one of its lists, in a child of base.
func selectPayerLimits(base, next *state, sharedLimit int) (holdLimit int64, listLimit int) {
	holdLimit = math.MaxInt64
	listLimit = maxListRecords
	if !next.getProtocol().HasNetworkLimits {
		return holdLimit, listLimit
	}
	share := max(1, sharedLimit/next.registry.governance.CountMembers())
	if countPrefix(base.records, chain.OpenHoldPrefix) >= sharedLimit {
		holdLimit = int64(share)
	}
	if countPrefix(base.records, outgoingExpiryPrefix)+countPrefix(base.records, returnedPrefix) >= sharedLimit {
		listLimit = min(listLimit, (share+1)/2)
	}
	return holdLimit, listLimit
}
