package sim

import (
	"maps"

	"github.com/wickerline/wickerline/chain"
)

// maxFutureMs is how far after its block's time an operation may have been created.
const maxFutureMs = 5000

type operationKey struct{ signer, id string }

// firstOutcome is the operation that consumed an ID.
type firstOutcome struct {
	position chain.Position
	digest   chain.Hash
	kind     chain.Kind
	outcome  chain.Outcome
}

// moneyModel executes the committed history by the ledger's documented rules, without its code.
type moneyModel struct {
	accounts []chain.GenesisAccount
	// balances holds the balances after each height. A block without transfers shares its parent's map.
	balances []map[string]int64
	outcomes map[operationKey]firstOutcome
}

func newMoneyModel(genesis *chain.Genesis) moneyModel {
	opening := map[string]int64{}
	for _, account := range genesis.Accounts {
		opening[account.Account] = account.Balance
	}
	return moneyModel{genesis.Accounts, []map[string]int64{opening}, map[operationKey]firstOutcome{}}
}

func (c *cluster) applyToModel(block *chain.CommittedBlock) {
	balances, position := c.money.balances[len(c.money.balances)-1], chain.Position{Height: block.Header.Height}
	if len(block.Batches) > 0 {
		balances = maps.Clone(balances)
	}
	for _, batch := range block.Batches {
		if !chain.VerifyAll(fakeVerifier{}, batch.GetSignatureCheck()) {
			c.reportViolation(promiseMoney, "block %d holds a batch that %s did not sign", position.Height, batch.Signer)
		}
		for index := range batch.Operations {
			operation, result := &batch.Operations[index], block.Results[position.Index]
			outcome, original := chain.OutcomeRefused, chain.Position{}
			if c.isExecutable(batch, operation, block.Header.TimeMs) {
				outcome, original = c.money.applyOperation(balances, batch, index, position, result)
			}
			if result.Outcome != outcome || result.Original != original {
				c.reportViolation(promiseMoney, "operation %s of %s at %v has result %v; expected %s with original %v", operation.ID, batch.Signer, position, result, outcome, original)
			}
			c.coverage["operations "+result.Outcome.String()]++
			position.Index++
		}
	}
	c.money.balances = append(c.money.balances, balances)
}

func (c *cluster) isExecutable(batch *chain.Batch, operation *chain.Operation, timeMs int64) bool {
	return batch.Key == getPaymentKey(c.firmsByName[batch.Signer]).GetPublicKey() && timeMs <= batch.DeadlineMs &&
		operation.CreatedAtMs <= timeMs+maxFutureMs && operation.CreatedAtMs >= timeMs-c.config.parameters.IDRetentionMs
}

func (m *moneyModel) applyOperation(balances map[string]int64, batch *chain.Batch, index int, position chain.Position, actual chain.Result) (chain.Outcome, chain.Position) {
	operation, digest := &batch.Operations[index], batch.OperationDigests[index]
	key := operationKey{batch.Signer, operation.ID}
	if first, isRepeat := m.outcomes[key]; isRepeat {
		if first.digest != digest && first.kind != chain.KindCancel && operation.Kind != chain.KindCancel {
			return chain.OutcomeConflict, first.position
		}
		return first.outcome, first.position
	}
	outcome := chain.OutcomeRejected
	switch {
	case operation.Kind == chain.KindCancel:
		outcome = chain.OutcomeCancelled
	case operation.Kind == chain.KindGovern: // It moves no money.
		outcome = actual.Outcome
	case chain.GetAccountFirm(operation.Debit) == batch.Signer && operation.Debit != operation.Credit && balances[operation.Debit] >= operation.Amount:
		outcome = chain.OutcomeSettled
		balances[operation.Debit] -= operation.Amount
		balances[operation.Credit] += operation.Amount
	}
	m.outcomes[key] = firstOutcome{position, digest, operation.Kind, outcome}
	return outcome, chain.Position{}
}

// checkBalances compares a ledger at height with the model, which conserves money by construction.
func (p *process) checkBalances(height uint64) {
	model := &p.cluster.money
	for _, opening := range model.accounts {
		account, readHeight, _ := p.replica.GetLedger().GetAccount(opening.Account)
		if expected := model.balances[height][opening.Account]; account.Balance != expected || readHeight != height {
			p.cluster.reportViolation(promiseMoney, "%s shows %d in %s at height %d; expected %d at height %d", p, account.Balance, opening.Account, readHeight, expected, height)
		}
	}
}
