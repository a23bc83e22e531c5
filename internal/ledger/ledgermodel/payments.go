package ledgermodel

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

const maxReturns = 8

// payment is a settled transfer or leg, or an accepted hold.
type payment struct {
	// timeMs starts the period for returns: the creation of a transfer, or the accept of a hold.
	timeMs         int64
	returnCount    int
	returnedAmount int64
}

// holdEnd is the time of a hold's end, and the reason that a later answer gets.
type holdEnd struct {
	reason chain.Reason
	timeMs int64
}

// SumHolds returns the amount that open holds reserve in account.
func (m *Model) SumHolds(account string) (amount int64) {
	for hold := range m.openHolds {
		if hold.Debit == account && !m.freedHolds[hold] {
			amount += hold.Amount
		}
	}
	return amount
}

// coversHolds reports whether balance covers the holds of account. From protocol 6 on, a balance that does not, and is
// not negative, frees those that have expired.
func coversHolds(m *Model, account string, balance *big.Int) bool {
	isCovered := func() bool { return balance.Cmp(big.NewInt(m.SumHolds(account))) >= 0 }
	if m.ProtocolVersion >= chain.ProtocolV6 && balance.Sign() >= 0 && !isCovered() {
		for hold := range m.openHolds {
			if hold.Debit == account && hold.ExpiresAtMs <= m.timeMs {
				m.freedHolds[hold] = true
			}
		}
	}
	return isCovered()
}

// GetPaymentState returns the status and the returned amount of a settled transfer, leg or hold under protocol 3.
func (m *Model) GetPaymentState(o chain.Operation) (status chain.PaymentStatus, returnedAmount int64) {
	switch {
	case o.Kind == chain.KindTransfer:
		status = chain.PaymentSettled
	case m.openHolds[o] && o.ExpiresAtMs > m.timeMs:
		status = chain.HoldOpen
	case m.holdEnds[o].reason == chain.ReasonHoldAccepted:
		status = chain.HoldAccepted
	case m.holdEnds[o].reason == chain.ReasonHoldRejected:
		status = chain.HoldRejected
	default:
		status = chain.HoldExpired
	}
	return status, m.payments[o].returnedAmount
}

// checkAccounts checks the accounts that o has.
func (m *Model) checkAccounts(payer string, o chain.Operation) chain.Reason {
	return checkPayment(m, payer, o, false)
}

func checkPayment(m *Model, payer string, o chain.Operation, isAccept bool) chain.Reason {
	debit, hasDebit := m.Accounts[o.Debit]
	credit, hasCredit := m.Accounts[o.Credit]
	switch {
	case o.Debit != "" && !isOwner(payer, o.Debit):
		return chain.ReasonNotAuthorized
	case o.Debit == o.Credit:
		return chain.ReasonSameAccount
	case o.Debit != "" && !hasDebit:
		return chain.ReasonUnknownDebitAccount
	case o.Credit != "" && !hasCredit:
		return chain.ReasonUnknownCreditAccount
	case hasDebit && debit.Currency != o.Currency, hasCredit && credit.Currency != o.Currency:
		return chain.ReasonCurrencyMismatch
	case isPayerSuspended(m, payer, isAccept):
		return chain.ReasonPayerSuspended
	case m.isSuspended(chain.GetAccountFirm(o.Credit), chain.ScopeCredits):
		return chain.ReasonPayeeSuspended
	}
	return chain.ReasonNone
}

// bookTransfers applies the net effect of transfers with valid accounts, or nothing. It is the only code
// that changes a balance, so money is conserved except through an absent account.
func (m *Model) bookTransfers(transfers ...chain.Operation) chain.Reason {
	balances := map[string]*big.Int{}
	for _, transfer := range transfers {
		for name, amount := range map[string]int64{transfer.Debit: -transfer.Amount, transfer.Credit: transfer.Amount} {
			if balances[name] == nil {
				balances[name] = big.NewInt(m.Accounts[name].Balance)
			}
			balances[name].Add(balances[name], big.NewInt(amount))
		}
	}
	delete(balances, "")
	hasFunds := true
	for name, balance := range balances {
		hasFunds = coversHolds(m, name, balance) && hasFunds
	}
	if !hasFunds {
		return chain.ReasonInsufficientFunds
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(balances)),
		func(balance *big.Int) bool { return !balance.IsInt64() }) {
		return chain.ReasonOverflow
	}
	for name, balance := range balances {
		account := m.Accounts[name]
		account.Balance = balance.Int64()
		m.Accounts[name] = account
	}
	return chain.ReasonNone
}

// checkAndBook books a return, or a hold that is accepted.
func (m *Model) checkAndBook(o chain.Operation) chain.Reason {
	if reason := checkPayment(m, o.GetPayer(), o, o.Kind == chain.KindHold); reason != chain.ReasonNone {
		return reason
	}
	return m.bookTransfers(o)
}

func (m *Model) applyTransfer(signer string, transfer chain.Operation) chain.Reason {
	if reason := m.checkAccounts(signer, transfer); reason != chain.ReasonNone {
		return reason
	}
	if m.Accounts[transfer.Credit].RequiresHolds && !isOwner(signer, transfer.Credit) {
		return chain.ReasonHoldRequired
	}
	reason := m.bookTransfers(transfer)
	if reason == chain.ReasonNone {
		m.payments[transfer] = payment{timeMs: transfer.CreatedAtMs}
	}
	return reason
}

func (m *Model) openHold(signer string, hold chain.Operation) chain.Reason {
	switch reason := m.checkAccounts(signer, hold); {
	case reason != chain.ReasonNone:
		return reason
	case hold.ExpiresAtMs <= m.timeMs:
		return chain.ReasonExpired
	case !coversHolds(m, hold.Debit, big.NewInt(m.Accounts[hold.Debit].Balance-hold.Amount)):
		return chain.ReasonInsufficientFunds
	}
	m.openHolds[hold] = true
	if m.ProtocolVersion >= chain.ProtocolV3 {
		m.holdEnds[hold] = holdEnd{chain.ReasonExpired, hold.ExpiresAtMs}
	}
	return chain.ReasonNone
}

// releaseExpiredHolds releases as many as one block may, in order of expiry and then of digest.
func (m *Model) releaseExpiredHolds() {
	limit := 8192
	if m.ProtocolVersion >= chain.ProtocolV3 {
		limit = m.ReleaseLimit
	}
	expiredByKey := map[string]chain.Operation{}
	for hold := range m.openHolds {
		if hold.ExpiresAtMs <= m.timeMs {
			expiredByKey[fmt.Sprintf("%020d %s", hold.ExpiresAtMs, hold.ComputeDigest(hold.GetPayer()))] = hold
		}
	}
	for _, key := range slices.Sorted(maps.Keys(expiredByKey))[:min(limit, len(expiredByKey))] {
		delete(m.openHolds, expiredByKey[key])
		delete(m.freedHolds, expiredByKey[key])
	}
}

func (m *Model) answerHold(signer string, answer chain.Operation) chain.Reason {
	hold := answer.GetOriginal()
	isPayersRelease := answer.Kind == chain.KindReject && isOwner(signer, hold.Debit) && m.ProtocolVersion >= chain.ProtocolV5 &&
		(m.isSuspended(chain.GetAccountFirm(hold.Credit), chain.ScopeCredits) || m.Roles[chain.GetAccountFirm(hold.Credit)] == nil)
	switch {
	case !isOwner(signer, hold.Credit) && !isPayersRelease:
		return chain.ReasonNotAuthorized
	case m.ProtocolVersion >= chain.ProtocolV3 && !m.openHolds[hold]:
		if end, found := m.holdEnds[hold]; found && end.timeMs >= m.getHorizonMs() {
			return end.reason
		}
		return chain.ReasonHoldNotOpen
	case hold.ExpiresAtMs <= m.timeMs:
		return chain.ReasonExpired
	case !m.openHolds[hold]:
		return chain.ReasonHoldNotOpen
	}
	delete(m.openHolds, hold)
	if answer.Kind == chain.KindReject {
		if m.ProtocolVersion >= chain.ProtocolV3 {
			m.holdEnds[hold] = holdEnd{chain.ReasonHoldRejected, m.timeMs}
		}
		return chain.ReasonNone
	}
	reason := m.checkAndBook(hold)
	if reason == chain.ReasonNone {
		m.payments[hold] = payment{timeMs: m.timeMs}
		m.holdEnds[hold] = holdEnd{chain.ReasonHoldAccepted, m.timeMs}
	} else {
		m.openHolds[hold] = true
	}
	return reason
}

func (m *Model) applyReturn(signer string, o chain.Operation) chain.Reason {
	original := o.GetOriginal()
	paid, isPaid := m.payments[original]
	switch {
	case !isOwner(signer, original.Credit):
		return chain.ReasonNotAuthorized
	case !isPaid || paid.timeMs < m.getHorizonMs():
		return chain.ReasonUnknownOriginal
	case o.Amount > original.Amount-paid.returnedAmount:
		return chain.ReasonReturnExceedsOriginal
	case paid.returnCount == maxReturns:
		return chain.ReasonReturnLimit
	}
	reverse := chain.Operation{
		Debit:    original.Credit,
		Credit:   original.Debit,
		Currency: original.Currency,
		Amount:   o.Amount,
	}
	reason := m.checkAndBook(reverse)
	if reason == chain.ReasonNone {
		m.payments[original] = payment{paid.timeMs, paid.returnCount + 1, paid.returnedAmount + o.Amount}
	}
	return reason
}

// applyFinalGroup applies a group from protocol 3 on.
func (m *Model) applyFinalGroup(batch *chain.Batch, group chain.Operation, position chain.Position) chain.Reason {
	legs := group.ListLegs()
	if slices.ContainsFunc(legs, func(leg chain.Operation) bool { return leg.CreatedAtMs < m.getHorizonMs() }) {
		return chain.ReasonLegTooOld
	}
	for _, leg := range legs {
		if _, _, isConsumed := m.findEarlierUse(leg.GetPayer(), leg); isConsumed {
			return chain.ReasonLegIDUsed
		}
	}
	if hasExclusiveLegs(m, legs) {
		return chain.ReasonLegIDUsed
	}
	reason := m.authorizeAndApply(batch, group, position)
	group = group.GetContent()
	for _, leg := range legs {
		payer := leg.GetPayer()
		_, hasUsedGroupID := m.Records[ID{payer, group.ID}]
		switch {
		case reason == chain.ReasonDailyLimitExceeded:
		case reason != chain.ReasonNone && payer == batch.Signer:
			result := chain.Result{Outcome: chain.OutcomeRejected, Reason: reason}
			m.Records[ID{payer, leg.ID}] = Record{Operation: leg.GetContent(), Result: result, Position: position}
		case reason == chain.ReasonNone && payer != batch.Signer && !hasUsedGroupID &&
			m.ProtocolVersion == chain.ProtocolV3:
			m.Records[ID{payer, group.ID}] = Record{
				Operation: group, Result: chain.Result{Outcome: chain.OutcomeSettled}, Position: position,
				IsForeignGroup: true,
			}
		}
	}
	for party, isPayer := range mapOtherParties(batch.Signer, group) {
		if reason == chain.ReasonNone && m.ProtocolVersion == chain.ProtocolV4 {
			m.foreignGroups = append(m.foreignGroups,
				foreignGroup{ID{party, group.ID}, isPayer, group.CreatedAtMs, position})
		}
	}
	return reason
}

func (m *Model) applyGroup(
	submitter string, group chain.Operation, keys signingKeys, position chain.Position,
) chain.Reason {
	if m.ProtocolVersion >= chain.ProtocolV3 && m.isWithdrawn(submitter, group) {
		return chain.ReasonWithdrawn
	}
	if group.ExpiresAtMs <= m.timeMs {
		return chain.ReasonExpired
	}
	legs, isIDUsed := group.ListLegs(), false
	for _, leg := range legs {
		switch reason := m.checkAccounts(leg.GetPayer(), leg); {
		case reason != chain.ReasonNone:
			return reason
		case m.Accounts[leg.Credit].RequiresHolds && len(keys[chain.GetAccountFirm(leg.Credit)]) == 0:
			return chain.ReasonHoldRequired
		case leg.CreatedAtMs < m.getHorizonMs():
			return chain.ReasonLegTooOld
		}
		_, isConsumed := m.Records[ID{leg.GetPayer(), leg.ID}]
		isIDUsed = isIDUsed || isConsumed
	}
	if isIDUsed {
		return chain.ReasonLegIDUsed
	}
	if reason := m.bookTransfers(legs...); reason != chain.ReasonNone {
		return reason
	}
	for _, leg := range legs {
		result := chain.Result{Outcome: chain.OutcomeSettled}
		m.Records[ID{leg.GetPayer(), leg.ID}] = Record{Operation: leg.GetContent(), Result: result, Position: position}
		m.payments[leg.GetContent()] = payment{timeMs: leg.CreatedAtMs}
	}
	return chain.ReasonNone
}
