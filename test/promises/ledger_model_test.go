package promises

import (
	"strings"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// ledgerModel executes operations by the rules of docs/ledger.md and docs/formats.md.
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

// findReason returns the first reason to reject a transfer, an issue or a redemption, or 0.
func (m *ledgerModel) findReason(o operation) uint8 {
	hasDebit, hasCredit := o.Kind != kindIssue, o.Kind != kindRedeem
	switch {
	case o.Kind != kindTransfer && o.Signer != devnet.IssuerName, hasDebit && !strings.HasPrefix(o.Debit, o.Signer+"/"):
		return reasonNotAuthorized
	case o.Debit == o.Credit:
		return reasonSameAccount
	case hasDebit && m.currencies[o.Debit] == "":
		return reasonUnknownDebitAccount
	case hasCredit && m.currencies[o.Credit] == "":
		return reasonUnknownCreditAccount
	case hasDebit && m.currencies[o.Debit] != o.Currency, hasCredit && m.currencies[o.Credit] != o.Currency:
		return reasonCurrencyMismatch
	case hasDebit && m.balances[o.Debit] < o.Amount:
		return reasonInsufficientFunds
	}
	return 0
}

// executeOperation applies the operation of actual, unless it was refused, and returns the expected result.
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
	switch reason := m.findReason(o); {
	case o.Kind == kindCancel:
		expected.Outcome = outcomeCancelled
	case o.Kind == kindGovern: // The audit submits only valid changes.
	case o.Kind == kindOpenAccount: // The workload opens each account once.
		m.balances[o.Credit], m.currencies[o.Credit] = 0, o.Currency
	case reason != 0:
		expected = result{Outcome: outcomeRejected, Reason: reason}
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
