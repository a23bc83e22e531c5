package ledger

import (
	"math/big"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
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

// applyGroup settles all legs of group or none. Under protocol 3 the legs' IDs are checked first, so that the receipt
// of any other rejection proves that the submitter's legs were unused, and are now rejected too.
func (r *blockRun) applyGroup(batch *chain.Batch, group *chain.Operation) (reason chain.Reason) {
	legs := group.ListLegs()
	keys := make([]idindex.Key, len(legs))
	for index := range legs {
		keys[index] = idindex.ComputeKey(legs[index].GetPayer(), legs[index].ID)
	}
	if r.protocol.HasFinalGroups {
		if slices.ContainsFunc(legs, func(leg chain.Operation) bool { return leg.CreatedAtMs < r.state.horizonMs }) {
			return chain.ReasonLegTooOld
		}
		if r.hasUsedLegID(legs, keys) {
			return chain.ReasonLegIDUsed
		}
	}
	reason = r.settleGroup(batch, group, legs, keys)
	if reason == chain.ReasonDailyLimitExceeded { // A refusal, which consumes no ID.
		return reason
	}
	for index := range legs {
		payer := legs[index].GetPayer()
		if reason == chain.ReasonNone || r.protocol.HasFinalGroups && payer == batch.Signer {
			digest := legs[index].ComputeDigest(payer)
			record := buildIDRecord(keys[index], idindex.ContentDigest(digest[:]), r.getPosition(), reason)
			record.Kind = getRecordedKind(r.protocol, chain.KindGroup)
			r.tables[idLog].Add(record)
			consumeKeys(r, idLog, payer, &legs[index], record)
			if batch.IsVersion2 {
				recordReferenceUse(r, payer, prepared.FindReferenceUse(&legs[index]))
			}
		}
	}
	return reason
}

// hasUsedLegID reports whether an identifier of legs is used, or is also another leg's. keys holds the index keys of the
// IDs.
func (r *blockRun) hasUsedLegID(legs []chain.Operation, keys []idindex.Key) bool {
	payers := make([]string, len(legs))
	identifiers := make([]prepared.FurtherKey, len(legs))
	keys = slices.Clip(keys)
	for index := range legs {
		payers[index] = legs[index].GetPayer()
		identifiers[index].Text = legs[index].ID
		for key := range prepared.IterateFurtherKeys(&legs[index], r.protocol.FoldsIDs) {
			payers = append(payers, payers[index])
			identifiers = append(identifiers, key)
			keys = append(keys, idindex.ComputeKey(payers[index], key.Text))
		}
	}
	getID := func(index int) (signer, id string) { return payers[index], identifiers[index].Text }
	for index, record := range r.findIDs(keys, getID) {
		if isExcludedBy(identifiers[index], &record) {
			return true
		}
	}
	return len(keys) > len(legs) && hasRepeatedKey(keys, identifiers)
}

// hasRepeatedKey reports whether two of identifiers, which have keys, exclude each other. In a valid group, only a
// folded ID or a shared key can equal another identifier.
func hasRepeatedKey(keys []idindex.Key, identifiers []prepared.FurtherKey) bool {
	isSharedByKey := make(map[idindex.Key]bool, len(keys))
	for index, key := range keys {
		if isShared, isSeen := isSharedByKey[key]; isSeen && (!isShared || !identifiers[index].IsShared) {
			return true
		}
		isSharedByKey[key] = identifiers[index].IsShared
	}
	return false
}

// settleGroup changes nothing until every check has passed.
func (r *blockRun) settleGroup(
	batch *chain.Batch, group *chain.Operation, legs []chain.Operation, keys []idindex.Key,
) chain.Reason {
	granted, reason := r.authorizeOperation(batch, group)
	if reason != chain.ReasonNone {
		return reason
	}
	parties := listGroupParties(batch.Signer, legs)
	var unusedPayerKeys []idindex.Key
	var isWithdrawn bool
	if r.protocol.SeparatesGroupIDs {
		isWithdrawn = isGroupWithdrawn(r, batch.Signer, group, parties)
	} else if r.protocol.HasFinalGroups {
		unusedPayerKeys, isWithdrawn = r.lookUpGroupID(group.ID, parties)
	}
	if isWithdrawn {
		return chain.ReasonWithdrawn
	}
	if group.ExpiresAtMs <= r.timeMs {
		return chain.ReasonExpired
	}
	net, reason := r.computeNetPositions(legs, granted.signers)
	if reason != chain.ReasonNone {
		return reason
	}
	if !r.protocol.HasFinalGroups && r.hasUsedLegID(legs, keys) {
		return chain.ReasonLegIDUsed
	}
	if reason := r.checkNetPositions(net.positions); reason != chain.ReasonNone {
		return reason
	}
	for _, position := range net.positions {
		r.setBalance(position.accountView, position.newBalance.Int64())
	}
	r.dailyTotals.addCharges(granted.dailyCharges)
	if r.protocol.SeparatesGroupIDs && !r.protocol.HasPaymentIdentity {
		recordSettledGroup(r, group, parties)
	} else if len(unusedPayerKeys) > 0 {
		digest := group.ComputeDigest(batch.Signer)
		for _, key := range unusedPayerKeys {
			r.addRecord(key, idindex.ContentDigest(digest[:]), chain.ReasonNone)
		}
	}
	return chain.ReasonNone
}

// findPartyIDs returns the records of id in the scopes of parties, by index in parties.
func findPartyIDs(r *blockRun, parties []groupParty, id string) map[int]idindex.Record {
	keys := make([]idindex.Key, len(parties))
	for index, party := range parties {
		keys[index] = idindex.ComputeKey(party.name, id)
	}
	return r.findIDs(keys, func(index int) (string, string) { return parties[index].name, id })
}

// lookUpGroupID applies protocol 3. It reports whether one of parties has cancelled a group's id, and returns the keys
// of the payers that have not used it.
func (r *blockRun) lookUpGroupID(id string, parties []groupParty) (unusedPayerKeys []idindex.Key, isWithdrawn bool) {
	records := findPartyIDs(r, parties, id)
	for index, party := range parties {
		record, isUsed := records[index]
		isWithdrawn = isWithdrawn || record.Outcome == chain.OutcomeCancelled
		if !isUsed && party.isPayer {
			unusedPayerKeys = append(unusedPayerKeys, idindex.ComputeKey(party.name, id))
		}
	}
	return unusedPayerKeys, isWithdrawn
}

func (r *blockRun) computeNetPositions(legs []chain.Operation, signers signerKeys) (*netPositions, chain.Reason) {
	net := &netPositions{indexBySlot: map[int]int{}}
	for index := range legs {
		leg := &legs[index]
		debit, credit, reason := r.findPaymentAccounts(leg.GetPayer(), leg.GetTerms(), chain.KindGroup)
		switch {
		case reason != chain.ReasonNone:
			return nil, reason
		case r.requiresHolds(leg.Credit, credit) && signers[chain.GetAccountFirm(leg.Credit)] == nil:
			return nil, chain.ReasonHoldRequired
		case leg.CreatedAtMs < r.state.horizonMs:
			return nil, chain.ReasonLegTooOld
		}
		net.addAmount(leg.Debit, debit, -leg.Amount)
		net.addAmount(leg.Credit, credit, leg.Amount)
	}
	return net, chain.ReasonNone
}

func (r *blockRun) checkNetPositions(positions []netPosition) (reason chain.Reason) {
	for _, position := range positions {
		switch balance := position.newBalance; {
		case balance.Sign() < 0 || balance.IsInt64() && !coversHeldAmount(r, position.name, balance.Int64()):
			reason = chain.ReasonInsufficientFunds
		case !balance.IsInt64() && reason == chain.ReasonNone:
			reason = chain.ReasonOverflow
		}
	}
	return reason
}
