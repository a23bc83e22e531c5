package ledger

import (
	"maps"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// applyOperation applies an operation other than a cancel, or changes nothing and returns the reason.
func (r *blockRun) applyOperation(batch *chain.Batch, operation *chain.Operation) chain.Reason {
	switch {
	case operation.Kind == chain.KindGroup:
		return r.applyGroup(batch, operation)
	case operation.Approvals == "" && !r.rules.GetKeyRole(batch.Signer, batch.Key).IsRestricted():
		return r.applyAuthorized(batch.Signer, operation)
	}
	granted, reason := r.authorizeOperation(batch, operation)
	if reason == chain.ReasonNone {
		reason = r.applyAuthorized(batch.Signer, operation)
	}
	if reason == chain.ReasonNone {
		r.dailyTotals.addCharges(granted.dailyCharges)
	}
	return reason
}

func (r *blockRun) applyAuthorized(signer string, operation *chain.Operation) (reason chain.Reason) {
	switch operation.Kind {
	case chain.KindTransfer:
		return r.moveMoney(signer, operation.GetTerms(), chain.KindTransfer)
	case chain.KindHold:
		return r.applyHold(signer, operation)
	case chain.KindAccept, chain.KindReject:
		return r.answerHold(signer, operation)
	case chain.KindReturn:
		return r.applyReturn(signer, operation)
	case chain.KindRequireHolds, chain.KindAllowTransfers:
		return r.setHoldRequirement(signer, operation)
	case chain.KindDeclareIdentifiers:
		applyDeclaration(r, signer, operation)
		return chain.ReasonNone
	case chain.KindMessage:
		return checkMessage(r, signer, operation)
	case chain.KindOpenAccount:
		return r.openAccount(signer, operation)
	case chain.KindCloseAccount:
		return r.closeAccount(signer, operation)
	case chain.KindIssue:
		return r.issueMoney(signer, operation)
	case chain.KindRedeem:
		return r.redeemMoney(signer, operation)
	}
	previous := r.rules
	r.rules, reason = r.rules.Apply(r.ledger.chainID, operation.Payload, r.state.height, r.timeMs,
		r.ledger.options.Verifier, func(name string) bool { return r.accounts.countFirmAccounts(name) > 0 })
	if reason == chain.ReasonNone {
		r.changedNames = append(r.changedNames, r.rules.ListChangedNames()...)
		countEndedAdministrations(r, previous, operation.Payload)
	}
	r.workCount += changeWorkCount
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
	account, found = r.findOpenAccount(name)
	return account, found && r.rules.ReceivesPayments(chain.GetAccountFirm(name))
}

func (r *blockRun) setBalance(account accountView, balance int64) {
	r.changes = append(r.changes, balanceChange{account.slot, account.balance, balance})
	r.accounts.balances.setBalance(account.slot, balance)
}

// findPaymentAccounts returns the accounts of payer's payment, or the reason why they cannot take it.
func (r *blockRun) findPaymentAccounts(
	payer string, terms chain.Terms, kind chain.Kind,
) (debit, credit accountView, reason chain.Reason) {
	debit, hasDebit := r.findOpenAccount(terms.Debit)
	credit, hasCredit := r.findCreditAccount(terms.Credit)
	switch {
	case chain.GetAccountFirm(terms.Debit) != payer:
		reason = chain.ReasonNotAuthorized
	case terms.Debit == terms.Credit:
		reason = chain.ReasonSameAccount
	case !hasDebit:
		reason = chain.ReasonUnknownDebitAccount
	case !hasCredit:
		reason = chain.ReasonUnknownCreditAccount
	case string(debit.currency) != terms.Currency || string(credit.currency) != terms.Currency:
		reason = chain.ReasonCurrencyMismatch
	default:
		reason = checkSuspensions(r, payer, terms.Credit, kind)
	}
	return debit, credit, reason
}

// checkMessage is all of a message's execution: the checks of a transfer that precede those of its currency. A suspension
// does not stop it, since it may recall a payment.
func checkMessage(r *blockRun, signer string, message *chain.Operation) chain.Reason {
	_, _, reason := r.findPaymentAccounts(signer, message.GetTerms(), chain.KindMessage)
	if reason != chain.ReasonCurrencyMismatch {
		return reason
	}
	return chain.ReasonNone // A message has no currency, so two existing accounts always mismatch.
}

// moveMoney books the terms of a transfer, an accept or a return. An accept spends what its hold reserves.
func (r *blockRun) moveMoney(payer string, terms chain.Terms, kind chain.Kind) chain.Reason {
	debit, credit, reason := r.findPaymentAccounts(payer, terms, kind)
	switch {
	case reason != chain.ReasonNone:
		return reason
	case kind == chain.KindTransfer && r.requiresHolds(terms.Credit, credit) &&
		chain.GetAccountFirm(terms.Credit) != payer:
		return chain.ReasonHoldRequired
	case kind != chain.KindAccept && !r.hasAvailableFunds(terms.Debit, debit, terms.Amount):
		return chain.ReasonInsufficientFunds
	case terms.Amount > math.MaxInt64-credit.balance:
		return chain.ReasonOverflow
	}
	r.setBalance(debit, debit.balance-terms.Amount)
	r.setBalance(credit, credit.balance+terms.Amount)
	return chain.ReasonNone
}

func (r *blockRun) openAccount(signer string, operation *chain.Operation) chain.Reason {
	slot, currency, hasSlot := r.accounts.findAccount(operation.Credit)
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
	case r.isAtAccountLimit(signer):
		return chain.ReasonAccountLimit
	}
	record := appendNameRecord(make([]byte, 0, 1+len(operation.Credit)+currencyBytes), operation.Credit,
		operation.Currency)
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
	if r.requiresHolds(operation.Debit, account) {
		r.setAttributes(operation.Debit, chain.AccountAttributes{})
	}
	return chain.ReasonNone
}

func isIssuer(rules *governance.State, signer, currency string) bool {
	issuer := rules.FindIssuer(signer)
	return issuer != nil && slices.Contains(issuer.Currencies, currency)
}

func (r *blockRun) issueMoney(signer string, operation *chain.Operation) chain.Reason {
	account, found := r.findCreditAccount(operation.Credit)
	switch {
	case !isIssuer(r.rules, signer, operation.Currency):
		return chain.ReasonNotAuthorized
	case !found:
		return chain.ReasonUnknownCreditAccount
	case string(account.currency) != operation.Currency:
		return chain.ReasonCurrencyMismatch
	case checkSuspensions(r, signer, operation.Credit, chain.KindIssue) != chain.ReasonNone:
		return checkSuspensions(r, signer, operation.Credit, chain.KindIssue)
	case operation.Amount > math.MaxInt64-account.balance:
		return chain.ReasonOverflow
	}
	r.setBalance(account, account.balance+operation.Amount)
	r.addSupply(signer, operation.Currency, operation.Amount)
	return chain.ReasonNone
}

// redeemMoney debits only the issuer's own account, since nobody but its owner debits an account.
func (r *blockRun) redeemMoney(signer string, operation *chain.Operation) chain.Reason {
	account, found := r.findOpenAccount(operation.Debit)
	switch {
	case !isIssuer(r.rules, signer, operation.Currency) || chain.GetAccountFirm(operation.Debit) != signer:
		return chain.ReasonNotAuthorized
	case !found:
		return chain.ReasonUnknownDebitAccount
	case string(account.currency) != operation.Currency:
		return chain.ReasonCurrencyMismatch
	case r.rules.HasSuspendedDebits(signer):
		return chain.ReasonPayerSuspended
	case !r.hasAvailableFunds(operation.Debit, account, operation.Amount):
		return chain.ReasonInsufficientFunds
	}
	r.setBalance(account, account.balance-operation.Amount)
	r.addSupply(signer, operation.Currency, -operation.Amount)
	return chain.ReasonNone
}

func (r *blockRun) addSupply(issuer, currency string, amount int64) {
	recordIssuance(r, issuer, currency, amount)
	if !r.ownsSupply {
		r.state.supply, r.ownsSupply = maps.Clone(r.state.supply), true
	}
	r.state.addSupply(currency, amount)
}
