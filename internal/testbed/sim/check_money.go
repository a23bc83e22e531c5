package sim

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgermodel"
)

type operationKey struct{ signer, id string }

// firstOutcome is the operation that first carried an ID or a key and was not refused.
type firstOutcome struct {
	position chain.Position
	outcome  chain.Outcome
	// createdAtMs is the latest creation time of an operation that the identifier has answered.
	createdAtMs int64
}

// moneyModel executes the committed history by the ledger's documented rules, without its code.
type moneyModel struct {
	model   *ledgermodel.Model
	opening []chain.GenesisAccount
	// accounts holds the genesis accounts after each height.
	accounts [][]ledger.Account
	outcomes map[operationKey]firstOutcome
	// answeredWithdraws and historyRefusalCounts hold results that consume no ID.
	answeredWithdraws    map[operationKey]bool
	historyRefusalCounts map[operationKey]int
}

func newMoneyModel(genesis *chain.Genesis) moneyModel {
	m := moneyModel{
		model:                ledgermodel.New(genesis, fakeVerifier{}),
		opening:              genesis.Accounts,
		outcomes:             map[operationKey]firstOutcome{},
		answeredWithdraws:    map[operationKey]bool{},
		historyRefusalCounts: map[operationKey]int{},
	}
	m.recordAccounts()
	return m
}

func (m *moneyModel) recordAccounts() {
	accounts := make([]ledger.Account, len(m.opening))
	for index, opening := range m.opening {
		name, account := opening.Account, m.model.Accounts[opening.Account]
		accounts[index] = ledger.Account{Name: name, Currency: account.Currency, Balance: account.Balance}
		accounts[index].Held, accounts[index].RequiresHolds = m.model.SumHolds(name), account.RequiresHolds
	}
	m.accounts = append(m.accounts, accounts)
}

// recordResult notes the identifiers that signer's operation at position has consumed or bound.
func (m *moneyModel) recordResult(
	signer string, operation chain.Operation, result chain.Result, position chain.Position,
) {
	key := operationKey{signer, operation.ID}
	isRefused := result.Outcome == chain.OutcomeRefused
	if result.Reason == chain.ReasonHistoryNotChecked || result.Reason == chain.ReasonAliasRequired {
		m.historyRefusalCounts[key]++
	}
	if operation.Kind == chain.KindWithdraw &&
		(!isRefused || result.Reason == chain.ReasonNotAuthorized || result.Reason == chain.ReasonCreatedTooLongAgo) {
		m.answeredWithdraws[key] = true
	}
	if isRefused || operation.Kind == chain.KindWithdraw && result.IsRepeat() {
		return
	}
	recordIdentifiers := func(owner string, part chain.Operation) {
		for _, identifier := range part.ListIdentifiers() {
			first, isUsed := m.outcomes[operationKey{owner, identifier}]
			if !isUsed {
				first = firstOutcome{position: position, outcome: result.Outcome}
			}
			first.createdAtMs = max(first.createdAtMs, part.CreatedAtMs)
			m.outcomes[operationKey{owner, identifier}] = first
		}
	}
	recordIdentifiers(signer, operation)
	for _, leg := range operation.ListLegs() {
		if m.model.Records[ledgermodel.ID{Signer: leg.GetPayer(), ID: leg.ID}].Position == position {
			recordIdentifiers(leg.GetPayer(), leg)
		}
	}
}

// hasEndedWithoutRecord reports whether a client stops retrying an ID that a lookup need not find.
func (m *moneyModel) hasEndedWithoutRecord(signer, id string) bool {
	key := operationKey{signer, id}
	return m.answeredWithdraws[key] || m.historyRefusalCounts[key] >= maxHistoryRefusals
}

func (c *cluster) applyToModel(block *chain.CommittedBlock) {
	position := chain.Position{Height: block.Header.Height}
	c.money.model.ProtocolVersion = c.history.getEpoch(position.Height).Parameters.ProtocolVersion
	expectedResults := c.money.model.ExecuteBlock(position.Height, block.Header.TimeMs, block.Batches, block.Results)
	for _, batch := range block.Batches {
		if !chain.VerifyAll(fakeVerifier{}, batch.GetSignatureCheck()) {
			c.reportViolation(promiseMoney, "block %d holds a batch that %s did not sign", position.Height,
				batch.Signer)
		}
		if batch.IsVersion2 {
			c.coverage["batches of version 2"]++
		} else if c.money.model.ProtocolVersion >= chain.ProtocolV5 {
			c.coverage["batches of version 1 under protocol 5"]++
		}
		for _, operation := range batch.Operations {
			result, expected := block.Results[position.Index], expectedResults[position.Index]
			if result != expected {
				c.reportViolation(promiseMoney, "%s %s of %s at %v has result %v; expected %v",
					operation.Kind, operation.ID, batch.Signer, position, result, expected)
			}
			c.money.recordResult(batch.Signer, operation, expected, position)
			if operation.Kind >= chain.KindCancel && !expected.IsRepeat() || expected.Outcome == chain.OutcomeRefused ||
				operation.Kind == chain.KindWithdraw {
				c.coverage[operation.Kind.String()+" "+result.Outcome.String()+" "+result.Reason.String()]++
			}
			c.coverage["operations "+result.Outcome.String()]++
			position.Index++
		}
	}
	if !c.config.isLatencyRun() {
		c.money.recordAccounts()
	}
}

// checkBalances compares a ledger at height with the model, which conserves money by construction.
func (p *process) checkBalances(height uint64) {
	for _, expected := range p.cluster.money.accounts[height] {
		if account, readHeight, _ := p.replica.GetLedger().GetAccount(expected.Name); account != expected ||
			readHeight != height {
			p.cluster.reportViolation(promiseMoney, "%s shows %+v at height %d; expected %+v at height %d",
				p, account, readHeight, expected, height)
		}
	}
}
