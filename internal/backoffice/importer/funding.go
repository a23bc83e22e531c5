package importer

import (
	"sync"

	"github.com/wickerline/wickerline/chain"
)

// FundingOrder keeps a payment behind the earlier ones that credit its debit account, since batches may execute in any
// order. One goroutine submits, and any may call MarkUndecided.
type FundingOrder struct {
	signer string
	// fundedAccounts holds the debit accounts whose available balance covers all their payments.
	fundedAccounts map[string]bool
	// creditedAccounts holds the signer's accounts that payments without a result may credit.
	creditedAccounts map[string]bool
	// undecidedAccounts holds those for which such a payment has ended without a final outcome.
	undecidedAccounts sync.Map
}

// NewFundingOrder returns the order of signer's payments. The payments from fundedAccounts never wait.
func NewFundingOrder(signer string, fundedAccounts map[string]bool) *FundingOrder {
	return &FundingOrder{signer: signer, fundedAccounts: fundedAccounts, creditedAccounts: make(map[string]bool)}
}

// AdmitPayment takes the next payment. If that may need the funds of an earlier one, it calls waitForResults, which
// returns once every earlier payment has its result. It reports false if the payment must not be submitted, because the
// ledger would finally reject it for funds that may still arrive.
func (o *FundingOrder) AdmitPayment(terms chain.Terms, waitForResults func()) bool {
	needsFunds := !o.fundedAccounts[terms.Debit]
	if needsFunds && o.creditedAccounts[terms.Debit] {
		waitForResults()
		clear(o.creditedAccounts)
	}
	if chain.GetAccountFirm(terms.Credit) == o.signer {
		o.creditedAccounts[terms.Credit] = true
	}
	_, isUndecided := o.undecidedAccounts.Load(terms.Debit)
	return !needsFunds || !isUndecided
}

// MarkUndecided takes the credit account of a payment that has no final outcome.
func (o *FundingOrder) MarkUndecided(account string) {
	if chain.GetAccountFirm(account) == o.signer {
		o.undecidedAccounts.Store(account, true)
	}
}
