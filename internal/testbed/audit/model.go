package audit

import (
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// absentAccount is the index of an account that does not exist.
const absentAccount = -1

// model is the audit's ledger: a fixed list of accounts, with transfers as the only operation.
type model struct {
	accounts    []chain.GenesisAccount
	indexByName map[string]int32
}

// modelTransfer is a transfer reduced to the fields that decide its outcome.
type modelTransfer struct {
	amount         int64
	debit, credit  int32
	isSameAccount  bool
	hasBadCurrency bool
}

func newModel(opening []chain.GenesisAccount) *model {
	m := &model{
		accounts: append([]chain.GenesisAccount(nil), opening...), indexByName: make(map[string]int32, len(opening)),
	}
	for index, account := range opening {
		m.indexByName[account.Account] = int32(index)
	}
	return m
}

func (m *model) findAccount(name string) int32 {
	if index, found := m.indexByName[name]; found {
		return index
	}
	return absentAccount
}

func (m *model) reduceTransfer(transfer *workload.Transfer) modelTransfer {
	t := modelTransfer{
		amount: transfer.Amount, debit: m.findAccount(transfer.Debit), credit: m.findAccount(transfer.Credit),
		isSameAccount: transfer.Debit == transfer.Credit,
	}
	for _, index := range []int32{t.debit, t.credit} {
		t.hasBadCurrency = t.hasBadCurrency || index != absentAccount && m.accounts[index].Currency != transfer.Currency
	}
	return t
}

// listRejectionReasons returns every reason that applies to t, or none if t must settle. The order
// in which a ledger tests them is unspecified, so any of them is a correct answer.
func (m *model) listRejectionReasons(t modelTransfer) (reasons []chain.Reason) {
	if t.debit == absentAccount {
		reasons = append(reasons, chain.ReasonUnknownDebitAccount)
	} else if m.accounts[t.debit].Balance < t.amount {
		reasons = append(reasons, chain.ReasonInsufficientFunds)
	}
	if t.credit == absentAccount {
		reasons = append(reasons, chain.ReasonUnknownCreditAccount)
	} else if m.accounts[t.credit].Balance > math.MaxInt64-t.amount {
		reasons = append(reasons, chain.ReasonOverflow)
	}
	if t.isSameAccount {
		reasons = append(reasons, chain.ReasonSameAccount)
	}
	if t.hasBadCurrency {
		reasons = append(reasons, chain.ReasonCurrencyMismatch, chain.ReasonUnknownCurrency)
	}
	return reasons
}

func (m *model) settleTransfer(t modelTransfer) {
	m.accounts[t.debit].Balance -= t.amount
	m.accounts[t.credit].Balance += t.amount
}
