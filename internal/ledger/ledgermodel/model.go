// Package ledgermodel states the ledger's documented rules on plain maps, without the ledger's code. The
// ledger's tests and the simulator compare every result and balance with it. It never forgets an ID, and
// it has a fixed set of members and keys.
package ledgermodel

import (
	"maps"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

const (
	maxClockSkewMs         = 5000
	maxRejectedChangeBytes = 4096
)

// Account is an open account.
type Account struct {
	Currency      string
	Balance       int64
	RequiresHolds bool
}

// ID is an operation ID in its signer's scope.
type ID struct{ Signer, ID string }

// Record is the operation, without approvals, or the leg that consumed an ID.
type Record struct {
	// isBoundByRepeat marks a binding that a later operation than its original has added.
	isBoundByRepeat bool

	Operation chain.Operation
	Result    chain.Result
	Position  chain.Position
	// IsForeignGroup means that another member submitted Operation, in which this one pays a leg.
	IsForeignGroup bool

	version uint32 // The protocol under which a cancel executed.
}

// Model is the state after one block.
type Model struct {
	Accounts map[string]Account
	Records  map[ID]Record
	// Roles holds each member's payment keys.
	Roles map[string]map[chain.PublicKey]chain.KeyRole

	// ProtocolVersion applies to the next block. It starts as that of the genesis file.
	ProtocolVersion uint32
	previousVersion uint32
	// ReleaseLimit is the most expired holds that a block releases from protocol 3 on.
	ReleaseLimit int
	// activationHeight is the first height of protocol 4 if that followed protocol 3, and otherwise 0.
	activationHeight uint64

	genesis  *chain.Genesis
	chainID  chain.Hash
	verifier chain.Verifier
	timeMs   int64
	closed   map[string]string // The currency of each closed account.
	// openHolds and payments are keyed by whole operations, whose debit account names their signer.
	openHolds map[chain.Operation]bool
	payments  map[chain.Operation]payment
	// freedHolds holds the expired holds that reserve nothing although no block has released them.
	freedHolds map[chain.Operation]bool
	// holdEnds holds the ends that the ledger records. A hold that protocol 3 opens starts with its expiry.
	holdEnds    map[chain.Operation]holdEnd
	dailyTotals map[dailyKey]int64
	aliasUses   map[alias]aliasUse
	// timedCancels and foreignGroups are in order of execution.
	timedCancels  []timedCancel
	foreignGroups []foreignGroup
	// bindings holds the original of each used identifier that is not the ID of an operation in Records.
	bindings map[ID]Record
	// sharedIDs holds the keys of bindings that are long IDs without their hyphens, or were stated as shared keys.
	sharedIDs map[ID]bool
	// OperationCounts holds the certified count of each member.
	OperationCounts map[string]uint64
	// foldsIDs is set while a batch of version 2 executes under protocol 6.
	foldsIDs bool
	// recordedKinds holds the kinds of the operations under protocol 5.
	recordedKinds map[chain.Position]chain.Kind
	declarations  map[string]chain.Declaration
	// firstKeys, requiresAliases and lastOmissionsMs are by member.
	firstKeys       map[string]chain.PublicKey
	requiresAliases map[string]bool
	lastOmissionsMs map[string]int64
	// suspendedScopes holds the scope of each member's suspension by a vote, and ownScopes that of its own.
	suspendedScopes, ownScopes map[string]string
	// identityActivationMs is the time of the first block of protocol 5, or 0 if the chain started on it.
	identityActivationMs int64
	// blockTimes holds the block time by height.
	blockTimes map[uint64]int64
	// rejectedChangeBytes holds each signer's total in the current block.
	rejectedChangeBytes map[string]int
}

// New returns the model at genesis.
func New(genesis *chain.Genesis, verifier chain.Verifier) *Model {
	m := &Model{
		Accounts: map[string]Account{}, Records: map[ID]Record{}, Roles: map[string]map[chain.PublicKey]chain.KeyRole{},
		genesis: genesis, chainID: genesis.ComputeChainID(), verifier: verifier, closed: map[string]string{},
		openHolds: map[chain.Operation]bool{}, payments: map[chain.Operation]payment{},
		holdEnds: map[chain.Operation]holdEnd{}, dailyTotals: map[dailyKey]int64{},
		freedHolds: map[chain.Operation]bool{}, ownScopes: map[string]string{}, ReleaseLimit: 2048,
		aliasUses: map[alias]aliasUse{}, blockTimes: map[uint64]int64{},
		OperationCounts: map[string]uint64{},
		bindings:        map[ID]Record{}, sharedIDs: map[ID]bool{}, recordedKinds: map[chain.Position]chain.Kind{},
		suspendedScopes: map[string]string{}, firstKeys: map[string]chain.PublicKey{}, requiresAliases: map[string]bool{}, lastOmissionsMs: map[string]int64{},
		declarations: map[string]chain.Declaration{}, ProtocolVersion: genesis.Parameters.ProtocolVersion,
	}
	for _, account := range genesis.Accounts {
		m.Accounts[account.Account] = Account{Currency: account.Currency, Balance: account.Balance}
	}
	addMember := func(name string, keys []chain.PublicKey) {
		m.Roles[name] = map[chain.PublicKey]chain.KeyRole{}
		m.firstKeys[name] = keys[0]
		for _, key := range keys {
			m.Roles[name][key] = chain.KeyRole{}
		}
	}
	for _, firm := range genesis.Firms {
		addMember(firm.Name, firm.PaymentKeys)
	}
	for _, issuer := range genesis.Issuers {
		addMember(issuer.Name, issuer.PaymentKeys)
	}
	for _, participant := range genesis.Participants {
		addMember(participant.Name, participant.PaymentKeys)
	}
	return m
}

// Clone returns a copy on which another branch can execute.
func (m *Model) Clone() *Model {
	clone := *m
	clone.Accounts, clone.Records, clone.closed = maps.Clone(m.Accounts), maps.Clone(m.Records), maps.Clone(m.closed)
	clone.openHolds, clone.payments = maps.Clone(m.openHolds), maps.Clone(m.payments)
	clone.freedHolds, clone.ownScopes = maps.Clone(m.freedHolds), maps.Clone(m.ownScopes)
	clone.holdEnds = maps.Clone(m.holdEnds)
	clone.dailyTotals = maps.Clone(m.dailyTotals)
	clone.aliasUses = maps.Clone(m.aliasUses)
	clone.timedCancels = slices.Clip(m.timedCancels)
	clone.foreignGroups = slices.Clip(m.foreignGroups)
	clone.blockTimes = maps.Clone(m.blockTimes)
	clone.bindings = maps.Clone(m.bindings)
	clone.OperationCounts = maps.Clone(m.OperationCounts)
	clone.sharedIDs = maps.Clone(m.sharedIDs)
	clone.recordedKinds = maps.Clone(m.recordedKinds)
	clone.declarations = maps.Clone(m.declarations)
	clone.suspendedScopes = maps.Clone(m.suspendedScopes)
	clone.requiresAliases = maps.Clone(m.requiresAliases)
	clone.lastOmissionsMs = maps.Clone(m.lastOmissionsMs)
	return &clone
}

// ExecuteBlock returns the expected results of a block. Governance moves no money, and only the suspensions
// by a vote or by the member are modelled: the reason of a change comes from actual.
func (m *Model) ExecuteBlock(
	height uint64, timeMs int64, batches []*chain.Batch, actual []chain.Result,
) []chain.Result {
	m.timeMs = timeMs
	m.blockTimes[height] = timeMs
	if m.previousVersion == chain.ProtocolV3 && m.ProtocolVersion >= chain.ProtocolV4 {
		m.activationHeight = height
	}
	if m.previousVersion != 0 && m.previousVersion < chain.ProtocolV5 && m.ProtocolVersion >= chain.ProtocolV5 {
		m.identityActivationMs = timeMs
	}
	m.previousVersion = m.ProtocolVersion
	m.rejectedChangeBytes = map[string]int{}
	m.releaseExpiredHolds()
	results := []chain.Result{}
	for _, batch := range batches {
		m.foldsIDs = m.ProtocolVersion >= chain.ProtocolV6 && batch.IsVersion2
		m.recordBatchReferences(batch)
		for _, operation := range batch.Operations {
			position := chain.Position{Height: height, Index: len(results)}
			results = append(results, m.executeOperation(batch, operation, position, actual[len(results)]))
			countOperation(m, batch.Signer, operation, results[position.Index])
		}
	}
	return results
}

// countOperation counts o once for its signer unless it was refused, and once for each other owner if it took effect.
func countOperation(m *Model, signer string, o chain.Operation, result chain.Result) {
	if m.ProtocolVersion < chain.ProtocolV6 || result.Outcome == chain.OutcomeRefused {
		return
	}
	members := map[string]bool{signer: true}
	for _, part := range append(o.ListLegs(), o) {
		terms := part.GetTerms()
		for _, account := range []string{terms.Debit, terms.Credit} {
			if account != "" && result.IsApplied() {
				members[chain.GetAccountFirm(account)] = true
			}
		}
	}
	for member := range members {
		m.OperationCounts[member]++
	}
}

func (m *Model) getHorizonMs() int64 { return m.timeMs - m.genesis.Parameters.IDRetentionMs }

func (m *Model) canSign(member string, key chain.PublicKey) bool {
	role, isRegistered := m.Roles[member][key]
	return isRegistered && !role.IsReadOnly
}

func (m *Model) canSignKind(member string, key chain.PublicKey, kind chain.Kind) bool {
	return !m.Roles[member][key].IsScreeningOnly || kind == chain.KindAccept || kind == chain.KindReject
}

func (m *Model) executeOperation(
	batch *chain.Batch, approved chain.Operation, position chain.Position, actual chain.Result,
) chain.Result {
	operation := approved.GetContent()
	aliased := operation
	aliased.Alias = approved.Alias
	id := ID{batch.Signer, approved.ID}
	original, isConsumed := m.Records[id]
	if !isConsumed {
		original, _, isConsumed = m.findEarlierUse(batch.Signer, aliased)
	}
	hasNoExecution := !isConsumed || original.Operation.Kind == chain.KindCancel
	identityRefusal := m.findIdentityRefusal(batch, approved)
	aliasRefusal := m.findAliasRefusal(batch, approved)
	result := chain.Result{Outcome: chain.OutcomeRefused}
	switch isCancel := operation.Kind == chain.KindCancel; {
	case !m.canSign(batch.Signer, batch.Key):
		result.Reason = chain.ReasonUnknownKey
	case batch.DeadlineMs < m.timeMs:
		result.Reason = chain.ReasonBatchExpired
	case !m.canSignKind(batch.Signer, batch.Key, operation.Kind):
		result.Reason = chain.ReasonNotAuthorized
	case operation.CreatedAtMs < m.getHorizonMs():
		result.Reason = chain.ReasonCreatedTooLongAgo
	case operation.CreatedAtMs > m.timeMs+maxClockSkewMs:
		result.Reason = chain.ReasonCreatedInFuture
	case identityRefusal != chain.ReasonNone:
		result.Reason = identityRefusal
	case operation.Kind == chain.KindWithdraw:
		return m.executeWithdraw(batch, operation, position)
	case hasNoExecution && m.violatesPrecondition(batch.Signer, approved),
		hasNoExecution && actual.Reason == chain.ReasonPreconditionFailed && m.mayBeUndecidable(approved):
		result.Reason = chain.ReasonPreconditionFailed
	case isRespelledImport(m, batch.Signer, aliased):
		result.Reason = chain.ReasonPreconditionFailed
	case isConsumed && (operation == original.Operation && !original.IsForeignGroup || isCancel ||
		original.Result.Outcome == chain.OutcomeCancelled):
		result, result.Original = original.Result, original.Position
	case isConsumed:
		result = chain.Result{Outcome: chain.OutcomeConflict, Original: original.Position}
	case hasUnprotectedID(m, batch, approved):
		result.Reason = chain.ReasonObsoleteForm
	case aliasRefusal != chain.ReasonNone:
		result.Reason = aliasRefusal
	case isCancel:
		result.Outcome = chain.OutcomeCancelled
	case operation.Kind == chain.KindGovern && m.rejectedChangeBytes[batch.Signer] >= maxRejectedChangeBytes &&
		// Protocol 4 exempts a member's own change, which the model does not read.
		(m.ProtocolVersion < chain.ProtocolV4 || len(batch.Operations) > 1 || actual.Reason == chain.ReasonChangeLimit):
		result.Reason = chain.ReasonChangeLimit
	default:
		result = chain.Result{Outcome: chain.OutcomeSettled, Reason: actual.Reason}
		if operation.Kind != chain.KindGovern {
			result.Reason = m.applyOperation(batch, approved, position)
		} else if result.Reason != chain.ReasonNone {
			m.rejectedChangeBytes[batch.Signer] += len(operation.Payload)
		} else {
			m.applySuspensions(operation)
		}
		if result.Reason == chain.ReasonDailyLimitExceeded {
			result.Outcome = chain.OutcomeRefused
		} else if result.Reason != chain.ReasonNone {
			result.Outcome = chain.OutcomeRejected
		}
	}
	if hasNoExecution && result.Outcome != chain.OutcomeRefused {
		m.recordAliases(batch.Signer, approved, result.Outcome, position.Height)
	}
	record := Record{Operation: operation, Result: result, Position: position, version: m.ProtocolVersion}
	consumesID := !isConsumed && result.Outcome != chain.OutcomeRefused
	if operation.Kind == chain.KindCancel && result.Outcome != chain.OutcomeRefused &&
		m.ProtocolVersion == chain.ProtocolV4 {
		var isOwn bool
		result, isOwn = m.applyCancelToGroups(id, operation.CreatedAtMs, result)
		consumesID = consumesID && isOwn
	}
	if batch.IsVersion2 {
		result = m.convertToVersion2(batch, aliased, result, actual.OriginalKind)
	}
	if consumesID {
		m.Records[id] = record
	}
	if m.ProtocolVersion >= chain.ProtocolV5 && result.Outcome != chain.OutcomeRefused {
		m.recordIdentifiers(batch, aliased, position)
	}
	return result
}

func (m *Model) applyOperation(batch *chain.Batch, o chain.Operation, position chain.Position) chain.Reason {
	if o.Kind == chain.KindGroup && m.ProtocolVersion >= chain.ProtocolV3 {
		return m.applyFinalGroup(batch, o, position)
	}
	return m.authorizeAndApply(batch, o, position)
}

func (m *Model) authorizeAndApply(batch *chain.Batch, o chain.Operation, position chain.Position) chain.Reason {
	previousTotals := maps.Clone(m.dailyTotals)
	keys, reason := m.authorizeOperation(batch, o)
	if reason == chain.ReasonNone {
		reason = m.applyAuthorized(batch, o.GetContent(), keys, position)
	}
	if reason != chain.ReasonNone {
		m.dailyTotals = previousTotals
	}
	return reason
}

func (m *Model) applyAuthorized(
	batch *chain.Batch, o chain.Operation, keys signingKeys, position chain.Position,
) chain.Reason {
	switch o.Kind {
	case chain.KindDeclareIdentifiers:
		return m.applyDeclaration(batch.Signer, o)
	case chain.KindMessage:
		return m.checkMessage(batch.Signer, o)
	case chain.KindOpenAccount:
		return m.openAccount(batch.Signer, o)
	case chain.KindCloseAccount, chain.KindRequireHolds, chain.KindAllowTransfers:
		return m.changeAccount(batch.Signer, o)
	case chain.KindIssue, chain.KindRedeem:
		return m.changeSupply(batch.Signer, o)
	case chain.KindTransfer:
		return m.applyTransfer(batch.Signer, o)
	case chain.KindHold:
		return m.openHold(batch.Signer, o)
	case chain.KindAccept, chain.KindReject:
		return m.answerHold(batch.Signer, o)
	case chain.KindReturn:
		return m.applyReturn(batch.Signer, o)
	}
	return m.applyGroup(batch.Signer, o, keys, position)
}

func isOwner(member, account string) bool { return strings.HasPrefix(account, member+"/") }

func (m *Model) openAccount(signer string, o chain.Operation) chain.Reason {
	_, isOpen := m.Accounts[o.Credit]
	previousCurrency, wasOpen := m.closed[o.Credit]
	switch {
	case !isOwner(signer, o.Credit):
		return chain.ReasonNotAuthorized
	case !slices.ContainsFunc(m.genesis.Currencies, func(c chain.Currency) bool { return c.Code == o.Currency }):
		return chain.ReasonUnknownCurrency
	case isOpen:
		return chain.ReasonAccountExists
	case wasOpen && previousCurrency != o.Currency:
		return chain.ReasonCurrencyMismatch
	}
	m.Accounts[o.Credit] = Account{Currency: o.Currency}
	return chain.ReasonNone
}

func (m *Model) changeAccount(signer string, o chain.Operation) chain.Reason {
	name, isClose := o.Debit+o.Credit, o.Kind == chain.KindCloseAccount
	switch account, isOpen := m.Accounts[name]; {
	case !isOwner(signer, name):
		return chain.ReasonNotAuthorized
	case !isOpen && isClose:
		return chain.ReasonUnknownDebitAccount
	case !isOpen:
		return chain.ReasonUnknownCreditAccount
	case !isClose:
		account.RequiresHolds = o.Kind == chain.KindRequireHolds
		m.Accounts[name] = account
	case account.Balance != 0:
		return chain.ReasonAccountNotEmpty
	default:
		m.closed[name] = account.Currency
		delete(m.Accounts, name)
	}
	return chain.ReasonNone
}

func (m *Model) changeSupply(signer string, o chain.Operation) chain.Reason {
	if !slices.ContainsFunc(m.genesis.Issuers, func(issuer chain.Issuer) bool {
		return issuer.Name == signer && slices.Contains(issuer.Currencies, o.Currency)
	}) {
		return chain.ReasonNotAuthorized
	}
	if reason := m.checkAccounts(signer, o); reason != chain.ReasonNone {
		return reason
	}
	return m.bookTransfers(o)
}
