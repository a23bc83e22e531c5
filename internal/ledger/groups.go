package ledger

import (
	"math/big"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// netPosition is an account with the balance that a group's legs would leave.
type netPosition struct {
	accountView
	name       string
	newBalance *big.Int
}

// netPositions is in order of first use.
type netPositions struct {
	positions   []netPosition
	indexBySlot map[int]int
}

func (n *netPositions) addAmount(name string, account accountView, amount int64) {
	index, found := n.indexBySlot[account.slot]
	if !found {
		index, n.indexBySlot[account.slot] = len(n.positions), len(n.positions)
		n.positions = append(n.positions, netPosition{account, name, big.NewInt(account.balance)})
	}
	balance := n.positions[index].newBalance
	balance.Add(balance, big.NewInt(amount))
}

// applyGroup applies a group that signers has authorized. It changes nothing until every check has passed.
func (r *blockRun) applyGroup(group *chain.Operation, signers signerKeys) chain.Reason {
	if group.ExpiresAtMs <= r.timeMs {
		return chain.ReasonExpired
	}
	legs, net := group.ListLegs(), netPositions{indexBySlot: map[int]int{}}
	keys := make([]idindex.Key, len(legs))
	for index := range legs {
		leg := &legs[index]
		debit, credit, reason := r.findPaymentAccounts(leg.GetPayer(), leg.GetTerms())
		switch {
		case reason != chain.ReasonNone:
			return reason
		case r.requiresHolds(leg.Credit, credit) && signers[chain.GetAccountFirm(leg.Credit)] == nil:
			return chain.ReasonHoldRequired
		case leg.CreatedAtMs < r.state.horizonMs:
			return chain.ReasonLegTooOld
		}
		keys[index] = idindex.ComputeKey(leg.GetPayer(), leg.ID)
		net.addAmount(leg.Debit, debit, -leg.Amount)
		net.addAmount(leg.Credit, credit, leg.Amount)
	}
	if len(r.findRecords(idLog, keys)) > 0 || len(r.findRecords(cancelLog, keys)) > 0 {
		return chain.ReasonLegIDUsed
	}
	if reason := r.checkNetPositions(net.positions); reason != chain.ReasonNone {
		return reason
	}
	for _, position := range net.positions {
		r.setBalance(position.accountView, position.newBalance.Int64())
	}
	for index := range legs {
		digest := legs[index].ComputeDigest(legs[index].GetPayer())
		r.addSettledRecord(keys[index], idindex.ContentDigest(digest[:]))
	}
	return chain.ReasonNone
}

func (r *blockRun) checkNetPositions(positions []netPosition) (reason chain.Reason) {
	for _, position := range positions {
		if position.newBalance.Cmp(big.NewInt(r.getAttributes(position.name).Held)) < 0 {
			return chain.ReasonInsufficientFunds
		} else if !position.newBalance.IsInt64() {
			reason = chain.ReasonOverflow
		}
	}
	return reason
}
