package promises

import (
	"slices"
	"strings"

	"github.com/wickerline/wickerline/internal/devnet"
)

// ledgerModel executes operations by the rules of docs/api.md and docs/formats.md.
type ledgerModel struct {
	balances   map[string]int64
	currencies map[string]string
	consumed   map[operationKey]receipt
}

func newLedgerModel(genesis genesisFile) *ledgerModel {
	m := &ledgerModel{map[string]int64{}, map[string]string{}, map[operationKey]receipt{}}
	for _, account := range genesis.Accounts {
		m.balances[account.Account], m.currencies[account.Account] = account.Balance, account.Currency
	}
	return m
}

// listReasons returns every reason for which o may be rejected.
func (m *ledgerModel) listReasons(o operation) (reasons []uint8) {
	addIf := func(condition bool, reason uint8) {
		if condition {
			reasons = append(reasons, reason)
		}
	}
	addIf(o.Kind != kindTransfer && o.Signer != devnet.IssuerName, reasonNotAuthorized)
	addIf(o.Debit == o.Credit, reasonSameAccount)
	if o.Kind != kindIssue {
		addIf(!strings.HasPrefix(o.Debit, o.Signer+"/"), reasonNotAuthorized)
		addIf(m.currencies[o.Debit] == "", reasonUnknownDebitAccount)
		addIf(m.currencies[o.Debit] != o.Currency, reasonCurrencyMismatch)
		addIf(m.balances[o.Debit] < o.Amount, reasonInsufficientFunds)
	}
	if o.Kind != kindRedeem {
		addIf(m.currencies[o.Credit] == "", reasonUnknownCreditAccount)
		addIf(m.currencies[o.Credit] != o.Currency, reasonCurrencyMismatch)
	}
	return reasons
}

// executeOperation applies the operation of actual and returns the expected result. Where several
// reasons apply, it accepts the one in actual.
func (m *ledgerModel) executeOperation(actual receipt) result {
	o := actual.Operation
	if actual.Result.Outcome == outcomeRefused {
		return actual.Result
	}
	if original, found := m.consumed[o.getKey()]; found {
		if original.Operation == o || original.Operation.Kind == kindCancel || o.Kind == kindCancel {
			return result{original.Result.Outcome, original.Result.Reason, original.Position}
		}
		return result{Outcome: outcomeConflict, Original: original.Position}
	}
	expected := result{Outcome: outcomeSettled}
	switch reasons := m.listReasons(o); {
	case o.Kind == kindCancel:
		expected.Outcome = outcomeCancelled
	case o.Kind == kindOpenAccount: // The workload opens each account once.
		m.balances[o.Credit], m.currencies[o.Credit] = 0, o.Currency
	case slices.Contains(reasons, actual.Result.Reason):
		expected = result{Outcome: outcomeRejected, Reason: actual.Result.Reason}
	case len(reasons) > 0:
		expected = result{Outcome: outcomeRejected, Reason: reasons[0]}
	default:
		if o.Kind != kindIssue {
			m.balances[o.Debit] -= o.Amount
		}
		if o.Kind != kindRedeem {
			m.balances[o.Credit] += o.Amount
		}
	}
	m.consumed[o.getKey()] = receipt{o, expected, actual.Position, actual.BlockHash}
	return expected
}
