package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

const (
	// maxReleasesPerBlock bounds the work of holds that expire together. The others follow in later blocks.
	// A listed hold takes four times as long as one of protocol 2.
	maxReleasesPerBlock   = 2048
	maxReleasesPerBlockV2 = 8192

	// freedAmountPrefix starts, by account, the part of its unreleased holds that its held amount no longer includes.
	freedAmountPrefix = "hold-freed/"
)

// releaseExpiredHolds runs before a block's operations.
func releaseExpiredHolds(r *blockRun) {
	limit := maxReleasesPerBlockV2
	if r.protocol.HasPaymentRecords {
		limit = r.ledger.options.ReleaseLimit
	}
	expired := r.records.list(chain.OpenHoldPrefix, getExpiredHoldsEnd(r.timeMs), limit+1)
	if r.HasUnreleasedHolds = len(expired) > limit; r.HasUnreleasedHolds && r.protocol.FreesExpiredHolds {
		r.unreleased = &unreleasedHolds{tree: r.records.tree, startKey: expired[limit].Key}
	}
	for _, record := range expired[:min(len(expired), limit)] {
		open := decodeOpenHold(record.Value)
		if freedAmount := min(open.amount, r.records.getInteger(freedAmountPrefix+open.debit)); freedAmount > 0 {
			r.records.addInteger(freedAmountPrefix+open.debit, -freedAmount)
			open.amount -= freedAmount
		}
		if hold, isListed := r.endHold(record.Key, open); isListed {
			r.lists.addExpiredHold(hold)
		}
	}
}

func getExpiredHoldsEnd(timeMs int64) string {
	return chain.OpenHoldPrefix + chain.EncodeRecordInteger(timeMs+1)
}

// unreleasedHolds is the expired holds that a block leaves to later ones. No operation can add or end one.
type unreleasedHolds struct {
	tree     *recordTree
	startKey string
	// amounts holds their sums by account. It is nil until a payment needs one.
	amounts map[string]int64
}

func (u *unreleasedHolds) sumAmounts(account string, timeMs int64) int64 {
	if u.amounts == nil {
		u.amounts = map[string]int64{}
		end := getExpiredHoldsEnd(timeMs)
		for record := range u.tree.IterateFrom(statetree.Records.FindIndex(u.tree, u.startKey)) {
			if record.Key >= end {
				break
			}
			open := decodeOpenHold(record.Value)
			u.amounts[open.debit] += open.amount
		}
	}
	return u.amounts[account]
}

// coversHeldAmount reports whether balance covers what the open holds of account reserve. If it does not cover the held
// amount, the account's expired holds leave that amount now, ahead of their release.
func coversHeldAmount(r *blockRun, account string, balance int64) bool {
	attributes := r.getAttributes(account)
	if balance >= attributes.Held || balance < 0 || r.unreleased == nil {
		return balance >= attributes.Held
	}
	key := freedAmountPrefix + account
	if amount := r.unreleased.sumAmounts(account, r.timeMs) - r.records.getInteger(key); amount > 0 {
		attributes.Held -= amount
		r.setAttributes(account, attributes)
		r.records.addInteger(key, amount)
	}
	return balance >= attributes.Held
}
