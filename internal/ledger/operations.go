package ledger

import (
	"maps"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// Limits on accounts, closed ones included. Any firm opens accounts until the ledger has
// SharedAccountLimit; beyond that, only a firm with fewer than ReservedFirmAccounts does.
const (
	SharedAccountLimit   = 16_000_000
	ReservedFirmAccounts = 4096
	maxAccounts          = slotMask - 1
)

// applyOperation applies an operation other than a cancel, or changes nothing and returns the reason.
func (r *blockRun) applyOperation(signer string, operation *chain.Operation) (reason chain.Reason) {
	switch operation.Kind {
	case chain.KindTransfer:
		return r.applyTransfer(signer, operation)
	case chain.KindOpenAccount:
		return r.openAccount(signer, operation)
	case chain.KindCloseAccount:
		return r.closeAccount(signer, operation)
	case chain.KindIssue:
		return r.issueMoney(signer, operation)
	case chain.KindRedeem:
		return r.redeemMoney(signer, operation)
	}
	r.rules, reason = r.rules.Apply(r.ledger.chainID, operation.Payload, r.state.height, r.timeMs, r.ledger.options.Verifier)
	return reason
}

// accountView is an open account in the workspace.
type accountView struct {
	slot     int
	currency []byte
	balance  int64
}

func (r *blockRun) findOpenAccount(name string) (account accountView, found bool) {
	if account.slot, account.currency, found = r.accounts.findAccount(name); found {
		account.balance = r.accounts.balances.getBalance(account.slot)
	}
	return account, found && account.balance != closedBalance
}

// findCreditAccount hides the accounts of a removed member, from which money could never leave.
func (r *blockRun) findCreditAccount(name string) (account accountView, found bool) {
	owner, parent := chain.GetAccountFirm(name), r.state.registry
	_, isMember := parent.nextEpoch.FindValidator(owner)
	if !isMember || r.rules != parent.governance {
		isMember = r.rules.FindIssuer(owner) != nil || r.rules.FindFirm(owner) != nil
	}
	account, found = r.findOpenAccount(name)
	return account, found && isMember
}

func (r *blockRun) setBalance(account accountView, balance int64) {
	r.changes = append(r.changes, balanceChange{account.slot, account.balance, balance})
	r.accounts.balances.setBalance(account.slot, balance)
}

func (r *blockRun) applyTransfer(signer string, transfer *chain.Operation) chain.Reason {
	debit, hasDebit := r.findOpenAccount(transfer.Debit)
	credit, hasCredit := r.findCreditAccount(transfer.Credit)
	switch {
	case chain.GetAccountFirm(transfer.Debit) != signer:
		return chain.ReasonNotAuthorized
	case transfer.Debit == transfer.Credit:
		return chain.ReasonSameAccount
	case !hasDebit:
		return chain.ReasonUnknownDebitAccount
	case !hasCredit:
		return chain.ReasonUnknownCreditAccount
	case string(debit.currency) != transfer.Currency || string(credit.currency) != transfer.Currency:
		return chain.ReasonCurrencyMismatch
	case debit.balance < transfer.Amount:
		return chain.ReasonInsufficientFunds
	case transfer.Amount > math.MaxInt64-credit.balance:
		return chain.ReasonOverflow
	}
	r.setBalance(debit, debit.balance-transfer.Amount)
	r.setBalance(credit, credit.balance+transfer.Amount)
	return chain.ReasonNone
}

func (r *blockRun) openAccount(signer string, operation *chain.Operation) chain.Reason {
	slot, currency, hasSlot := r.accounts.findAccount(operation.Credit)
	count := r.state.accountCount
	switch {
	case chain.GetAccountFirm(operation.Credit) != signer:
		return chain.ReasonNotAuthorized
	case r.rules.FindCurrency(operation.Currency) == nil:
		return chain.ReasonUnknownCurrency
	case hasSlot && r.accounts.balances.getBalance(slot) != closedBalance:
		return chain.ReasonAccountExists
	case hasSlot && string(currency) != operation.Currency:
		return chain.ReasonCurrencyMismatch
	case hasSlot:
		r.setBalance(accountView{slot: slot, balance: closedBalance}, 0)
		return chain.ReasonNone
	case count >= maxAccounts, count >= r.ledger.options.SharedAccountLimit && r.accounts.countFirmAccounts(signer) >= ReservedFirmAccounts:
		return chain.ReasonAccountLimit
	}
	record := appendNameRecord(make([]byte, 0, 1+len(operation.Credit)+currencyBytes), operation.Credit, operation.Currency)
	r.openedRecords = append(r.openedRecords, record)
	r.accounts.openAccount(record)
	r.state.addAccount(record)
	return chain.ReasonNone
}

func (r *blockRun) closeAccount(signer string, operation *chain.Operation) chain.Reason {
	account, found := r.findOpenAccount(operation.Debit)
	switch {
	case chain.GetAccountFirm(operation.Debit) != signer:
		return chain.ReasonNotAuthorized
	case !found:
		return chain.ReasonUnknownDebitAccount
	case account.balance != 0:
		return chain.ReasonAccountNotEmpty
	}
	r.setBalance(account, closedBalance)
	return chain.ReasonNone
}

func (r *blockRun) isIssuer(signer, currency string) bool {
	issuer := r.rules.FindIssuer(signer)
	return issuer != nil && slices.Contains(issuer.Currencies, currency)
}

func (r *blockRun) issueMoney(signer string, operation *chain.Operation) chain.Reason {
	account, found := r.findCreditAccount(operation.Credit)
	switch {
	case !r.isIssuer(signer, operation.Currency):
		return chain.ReasonNotAuthorized
	case !found:
		return chain.ReasonUnknownCreditAccount
	case string(account.currency) != operation.Currency:
		return chain.ReasonCurrencyMismatch
	case operation.Amount > math.MaxInt64-account.balance:
		return chain.ReasonOverflow
	}
	r.setBalance(account, account.balance+operation.Amount)
	r.addSupply(operation.Currency, operation.Amount)
	return chain.ReasonNone
}

// redeemMoney debits only the issuer's own account, since nobody but its owner debits an account.
func (r *blockRun) redeemMoney(signer string, operation *chain.Operation) chain.Reason {
	account, found := r.findOpenAccount(operation.Debit)
	switch {
	case !r.isIssuer(signer, operation.Currency) || chain.GetAccountFirm(operation.Debit) != signer:
		return chain.ReasonNotAuthorized
	case !found:
		return chain.ReasonUnknownDebitAccount
	case string(account.currency) != operation.Currency:
		return chain.ReasonCurrencyMismatch
	case account.balance < operation.Amount:
		return chain.ReasonInsufficientFunds
	}
	r.setBalance(account, account.balance-operation.Amount)
	r.addSupply(operation.Currency, -operation.Amount)
	return chain.ReasonNone
}

func (r *blockRun) addSupply(currency string, amount int64) {
	if !r.ownsSupply {
		r.state.supply, r.ownsSupply = maps.Clone(r.state.supply), true
	}
	r.state.addSupply(currency, amount)
}
