package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// ledgerModel executes operations by the rules of docs/reference/ledger.md, docs/firms/payments.md and
// docs/reference/formats.md.
type ledgerModel struct {
	schemeModel
	record      *record
	retentionMs int64
	timeMs      int64 // The time of the current block.
	// protocolVersion is that of the current block.
	protocolVersion int

	accounts        map[string]account
	accountNames    []string // In order of opening.
	currencies      map[string]string
	supply          map[string]int64
	consumed        map[operationKey]receipt
	bindings        map[operationKey]receipt // The original of each idempotency key and each bound ID.
	isBoundByRepeat map[operationKey]bool
	openHolds       map[operation]bool
	returnable      map[operation]*returnablePayment
	holdEnds        map[operation]holdEnd // Those that the ledger records. A hold starts with its expiry.
	dailySums       map[dailySumKey]int64
	entries         []entry // Those of the current block that change a balance.
}

type returnablePayment struct {
	sinceMs, returnedAmount int64
	returnCount             int
}

// holdEnd is the time of a hold's end, and the reason that a later answer gets.
type holdEnd struct {
	timeMs int64
	reason uint8
}

func newLedgerModel(r *record) *ledgerModel {
	retention, _ := time.ParseDuration(r.Genesis.Parameters.IDRetention) // The validators have accepted it.
	m := &ledgerModel{schemeModel: newSchemeModel(), record: r, retentionMs: retention.Milliseconds(),
		accounts:   map[string]account{},
		currencies: map[string]string{}, supply: map[string]int64{}, consumed: map[operationKey]receipt{},
		openHolds: map[operation]bool{}, returnable: map[operation]*returnablePayment{},
		holdEnds: map[operation]holdEnd{}, dailySums: map[dailySumKey]int64{},
		bindings: map[operationKey]receipt{}, isBoundByRepeat: map[operationKey]bool{}}
	for _, opening := range r.Genesis.Accounts {
		m.openAccount(opening.Account, opening.Currency, opening.Balance)
	}
	return m
}

func (m *ledgerModel) openAccount(name, currency string, balance int64) {
	m.accounts[name], m.currencies[name] = account{Balance: balance}, currency
	m.accountNames = append(m.accountNames, name)
	m.supply[currency] += balance
}

func (m *ledgerModel) isTooOld(timeMs int64) bool { return timeMs < m.timeMs-m.retentionMs }

func (m *ledgerModel) getFunds(name string) int64 {
	return m.accounts[name].Balance - m.accounts[name].Held
}

// executeBlock applies b, and returns the expected result of each operation.
func (m *ledgerModel) executeBlock(b block) (expected []result) {
	m.timeMs, m.entries = b.TimeMs, nil
	m.protocolVersion = getProtocolVersion(m.record, b.Height)
	for hold := range maps.Keys(m.openHolds) {
		if hold.ExpiresAtMs <= m.timeMs {
			m.endHold(hold)
		}
	}
	for _, batch := range b.Batches {
		for range batch.OperationCount {
			index := len(expected)
			execute := m.executeOperation
			if batch.IsVersion2 {
				execute = m.executeVersion2
			}
			expected = append(expected, execute(b.Operations[index], batch, b.getReceipt(index)))
		}
	}
	return expected
}

// executeOperation recomputes every result but a refusal of the batch, or of a creation time in the future.
func (m *ledgerModel) executeOperation(signed operation, b batch, actual receipt) result {
	o := signed.getContent()
	batchKey := b.PaymentKey
	if actual.Result.Outcome == outcomeRefused && !isModelledRefusal(actual.Result.Reason) {
		return actual.Result
	}
	if m.isTooOld(o.CreatedAtMs) {
		return result{Outcome: outcomeRefused, Reason: reasonCreatedTooLongAgo}
	}
	if !b.IsVersion2 && (o.Kind == kindCancel || o.Kind == kindHold) {
		return result{Outcome: outcomeRefused, Reason: reasonObsoleteForm}
	}
	original, isConsumed := m.findOriginal(o.getKey())
	if isConsumed {
		if original.Operation == o || original.Operation.Kind == kindCancel || o.Kind == kindCancel {
			return result{Outcome: original.Result.Outcome, Reason: original.Result.Reason, Original: original.Position}
		}
		return result{Outcome: outcomeConflict, Original: original.Position}
	}
	if !b.IsVersion2 && o.needsCheckedThrough() && getProtocolVersion(m.record, actual.Position.Height) >= 6 {
		return result{Outcome: outcomeRefused, Reason: reasonObsoleteForm}
	}
	if m.exceedsDailyLimit(o, batchKey) {
		return result{Outcome: outcomeRefused, Reason: reasonDailyLimitExceeded}
	}
	expected := result{Outcome: outcomeSettled}
	keys, reason := m.listSigningKeys(signed, batchKey)
	switch reason = cmp.Or(m.findLegIDReason(o), reason, m.findKeyAccountReason(o, keys), findRoleReason(o, keys),
		m.findReason(o, keys), m.findChangeReason(o, actual.Result.Reason)); {
	case o.Kind == kindCancel:
		expected.Outcome = outcomeCancelled
	case reason != 0:
		expected = result{Outcome: outcomeRejected, Reason: reason}
	default:
		m.applyOperation(o)
		m.applyToScheme(o)
		m.dailySums[m.getDailySumKey(batchKey)] += o.Amount
	}
	for _, consumed := range listGroupIDs(o, expected) {
		if _, found := m.consumed[consumed.getKey()]; !found {
			m.consumeID(receipt{consumed.getContent(), expected, actual.Position, actual.BlockHash})
			m.bindUnusedIdentifiers(consumed, m.consumed[consumed.getKey()], false)
		}
	}
	m.consumeID(receipt{o, expected, actual.Position, actual.BlockHash})
	return expected
}

// isModelledRefusal reports whether the workload provokes refusals with reason.
func isModelledRefusal(reason uint8) bool {
	return slices.Contains([]uint8{reasonCreatedTooLongAgo, reasonDailyLimitExceeded, reasonHistoryNotChecked,
		reasonIDTimeMismatch, reasonObsoleteForm, reasonNotAuthorized}, reason)
}

func (m *ledgerModel) consumeID(r receipt) { m.consumed[r.Operation.getKey()] = r }

// listGroupIDs returns an operation for each further ID that a group with r consumes, unless that ID is used already.
func listGroupIDs(group operation, r result) (consumed []operation) {
	for _, leg := range group.listLegs() {
		isSettled := r.Outcome == outcomeSettled
		isFinal := r.Outcome == outcomeRejected &&
			r.Reason != reasonLegIDUsed && r.Reason != reasonLegTooOld
		if isSettled || isFinal && leg.Signer == group.Signer {
			consumed = append(consumed, leg)
		}
	}
	return consumed
}

// findLegIDReason returns the reasons that the ledger checks before a group's approvals.
func (m *ledgerModel) findLegIDReason(group operation) uint8 {
	var isTooOld, isUsed bool
	for _, leg := range group.listLegs() {
		isUsed = isUsed || m.isAnyIdentifierUsed(leg)
		isTooOld = isTooOld || m.isTooOld(leg.CreatedAtMs)
	}
	return cmp.Or(selectReason(isTooOld, reasonLegTooOld), selectReason(isUsed, reasonLegIDUsed))
}

func (m *ledgerModel) findHoldEndReason(hold operation) uint8 {
	if end, found := m.holdEnds[hold]; found && !m.isTooOld(end.timeMs) {
		return end.reason
	}
	return reasonHoldNotOpen
}

// findAccountReason returns the first reason from not_authorized to payee_suspended, or 0.
func (m *ledgerModel) findAccountReason(o operation) uint8 {
	hasDebit, hasCredit := o.Kind != kindIssue, o.Kind != kindRedeem
	switch {
	case hasDebit != hasCredit && o.Signer != devnet.IssuerName, hasDebit && getOwner(o.Debit) != o.Signer:
		return reasonNotAuthorized
	case o.Debit == o.Credit:
		return reasonSameAccount
	case hasDebit && m.currencies[o.Debit] == "":
		return reasonUnknownDebitAccount
	case hasCredit && m.currencies[o.Credit] == "":
		return reasonUnknownCreditAccount
	case o.Kind == kindMessage:
		return 0
	case hasDebit && m.currencies[o.Debit] != o.Currency, hasCredit && m.currencies[o.Credit] != o.Currency:
		return reasonCurrencyMismatch
	}
	return m.suspensions.findReason(o)
}

// selectReason returns reason if it applies, and otherwise 0.
func selectReason(applies bool, reason uint8) uint8 {
	if applies {
		return reason
	}
	return 0
}

func (m *ledgerModel) findHoldRequiredReason(transfer operation, keys signingKeys) uint8 {
	return selectReason(m.accounts[transfer.Credit].RequiresHolds && keys[getOwner(transfer.Credit)] == nil,
		reasonHoldRequired)
}

// findReason returns the first reason to reject o, or 0. The audit opens each account once, configures only the
// signer's own accounts, and submits only valid changes besides those of findChangeReason.
func (m *ledgerModel) findReason(o operation, keys signingKeys) uint8 {
	fundsReason := selectReason(m.getFunds(o.Debit) < o.Amount, reasonInsufficientFunds)
	switch o.Kind {
	case kindTransfer:
		return cmp.Or(m.findAccountReason(o), m.findHoldRequiredReason(o, keys), fundsReason)
	case kindIssue, kindMessage:
		return m.findAccountReason(o)
	case kindRedeem:
		return cmp.Or(m.findAccountReason(o), fundsReason)
	case kindHold:
		return cmp.Or(m.findAccountReason(o), selectReason(o.ExpiresAtMs <= m.timeMs, reasonExpired), fundsReason)
	case kindAccept, kindReject:
		hold := o.listEmbedded()[0]
		payee := getOwner(hold.Credit)
		isRelease := o.Kind == kindReject && o.Signer == hold.Signer && m.suspensions.isSuspended(payee, scopeCredits)
		return cmp.Or(selectReason(payee != o.Signer && !isRelease, reasonNotAuthorized),
			selectReason(!m.openHolds[hold], m.findHoldEndReason(hold)),
			selectReason(o.Kind == kindAccept, m.suspensions.selectBinding(o, m.protocolVersion).findReason(hold)))
	case kindReturn:
		return m.findReturnReason(o)
	case kindGroup:
		return m.findGroupReason(o, keys)
	}
	return 0
}

func (m *ledgerModel) findReturnReason(o operation) uint8 {
	const maxReturnCount = 8
	original := o.listEmbedded()[0]
	switch payment := m.returnable[original]; {
	case getOwner(original.Credit) != o.Signer:
		return reasonNotAuthorized
	case payment == nil || m.isTooOld(payment.sinceMs):
		return reasonUnknownOriginal
	case payment.returnedAmount+o.Amount > original.Amount:
		return reasonReturnExceedsOriginal
	case payment.returnCount == maxReturnCount:
		return reasonReturnLimit
	}
	return cmp.Or(m.suspensions.findReason(o.listPayments()[0]),
		selectReason(m.getFunds(original.Credit) < o.Amount, reasonInsufficientFunds))
}

func (m *ledgerModel) findGroupReason(group operation, keys signingKeys) uint8 {
	if m.hasWithdraw(group) {
		return reasonWithdrawn
	}
	reason := selectReason(group.ExpiresAtMs <= m.timeMs, reasonExpired)
	netChanges := map[string]int64{}
	for _, leg := range group.listLegs() {
		reason = cmp.Or(reason, m.findAccountReason(leg), m.findHoldRequiredReason(leg, keys))
		netChanges[leg.Debit] -= leg.Amount
		netChanges[leg.Credit] += leg.Amount
	}
	for name, change := range netChanges {
		reason = cmp.Or(reason, selectReason(m.getFunds(name)+change < 0, reasonInsufficientFunds))
	}
	return reason
}

func (m *ledgerModel) updateAccount(name string, change func(*account)) {
	changed := m.accounts[name]
	change(&changed)
	m.accounts[name] = changed
}

// moveMoney books amount for the operation with the given key. An empty account name stands for the supply.
func (m *ledgerModel) moveMoney(key operationKey, debit, credit string, amount int64, memoSource operation) {
	memo := memoSource.Memo
	if memoSource.IsEncrypted {
		memo = m.record.Plaintexts[memo]
	}
	for _, e := range []entry{{key, debit, memo, -amount}, {key, credit, memo, amount}} {
		if e.Account == "" {
			m.supply[memoSource.Currency] -= e.Amount
			continue
		}
		m.updateAccount(e.Account, func(a *account) { a.Balance += e.Amount })
		m.entries = append(m.entries, e)
	}
}

func (m *ledgerModel) endHold(hold operation) {
	delete(m.openHolds, hold)
	m.updateAccount(hold.Debit, func(a *account) { a.Held -= hold.Amount })
}

func (m *ledgerModel) applyOperation(o operation) {
	embedded := o.listEmbedded()
	switch o.Kind {
	case kindOpenAccount:
		m.openAccount(o.Credit, o.Currency, 0)
	case kindRequireHolds, kindAllowTransfers:
		m.updateAccount(o.Credit, func(a *account) { a.RequiresHolds = o.Kind == kindRequireHolds })
	case kindTransfer:
		m.returnable[o] = &returnablePayment{sinceMs: o.CreatedAtMs}
		m.moveMoney(o.getKey(), o.Debit, o.Credit, o.Amount, o)
	case kindIssue, kindRedeem:
		m.moveMoney(o.getKey(), o.Debit, o.Credit, o.Amount, o)
	case kindHold:
		m.openHolds[o] = true
		m.holdEnds[o] = holdEnd{o.ExpiresAtMs, reasonExpired}
		m.updateAccount(o.Debit, func(a *account) { a.Held += o.Amount })
	case kindReject:
		m.endHold(embedded[0])
		m.holdEnds[embedded[0]] = holdEnd{m.timeMs, reasonHoldRejected}
	case kindAccept:
		hold := embedded[0]
		m.endHold(hold)
		m.holdEnds[hold] = holdEnd{m.timeMs, reasonHoldAccepted}
		m.returnable[hold] = &returnablePayment{sinceMs: m.timeMs}
		m.moveMoney(o.getKey(), hold.Debit, hold.Credit, hold.Amount, hold)
	case kindReturn:
		original := embedded[0]
		m.returnable[original].returnedAmount += o.Amount
		m.returnable[original].returnCount++
		m.moveMoney(o.getKey(), original.Credit, original.Debit, o.Amount, o)
	case kindGroup:
		for _, leg := range embedded {
			m.applyOperation(leg.getContent())
		}
	}
}
