package importer

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/ledger"
)

const minAccountPageSize, maxAccountPageSize = 64, 1000

// accountUse is an account together with a currency that a file expects it to have.
type accountUse struct{ name, currency string }

// accountDemand is the line of an account's first use, and the sum of its debits up to math.MaxInt64.
type accountDemand struct {
	line     int
	debitSum int64
	// newCreditCount counts the new payments to the account.
	newCreditCount int64
}

func (v *fileValidator) recordAccountUse(line int, name, currency string, debitAmount int64) {
	use := accountUse{name, currency}
	demand := v.accounts[use]
	if demand == nil {
		use.name, demand = strings.Clone(name), &accountDemand{line: line} // name shares memory with its whole row.
		v.accounts[use] = demand
	}
	demand.debitSum += min(debitAmount, math.MaxInt64-demand.debitSum)
}

// checkAccounts reports the accounts for which the ledger would reject a payment, and so consume its
// ID. It walks the network's sorted account list, and skips the parts that the file does not use.
func (v *fileValidator) checkAccounts() error {
	uses := slices.SortedFunc(maps.Keys(v.accounts), func(a, b accountUse) int {
		return cmp.Or(strings.Compare(a.name, b.name), strings.Compare(a.currency, b.currency))
	})
	var page []client.Account
	lastListed, isListExhausted := "", false
	// A page grows while the file uses much of it, so that scattered accounts cost a small proof each.
	pageSize, usedCount := minAccountPageSize, 0
	for _, use := range uses {
		for !isListExhausted && lastListed < use.name {
			var err error
			if pageSize *= 2; 8*usedCount < len(page) {
				pageSize /= 4
			}
			pageSize, usedCount = min(max(pageSize, minAccountPageSize), maxAccountPageSize), 0
			// A name without its last character sorts just before it.
			page, _, err = v.options.Client.ListAccounts(v.ctx, "", max(lastListed, use.name[:len(use.name)-1]),
				pageSize)
			if err != nil {
				return fmt.Errorf("list accounts: %w", err)
			}
			if isListExhausted = len(page) == 0 || page[len(page)-1].Name <= lastListed; !isListExhausted {
				lastListed = page[len(page)-1].Name
			}
		}
		usedCount++
		index, exists := slices.BinarySearchFunc(page, use.name, func(account client.Account, name string) int {
			return strings.Compare(account.Name, name)
		})
		line, debitSum := v.accounts[use].line, v.accounts[use].debitSum
		if exists && debitSum > 0 && debitSum <= page[index].Balance-page[index].Held {
			v.fundedAccounts[use.name] = true
		}
		isUsable := exists && page[index].Currency == use.currency
		isScreened := isUsable && page[index].RequiresHolds && chain.GetAccountFirm(use.name) != v.options.Signer
		if isScreened {
			v.screenedAccounts[use.name] = true
		}
		switch {
		case isScreened && v.options.IsAtomic && (!v.options.SkipsAccounts || v.firstNewLine != 0):
			v.reportProblem(line, "account %s requires holds, which an all-or-nothing file cannot have", use.name)
		case isUsable || v.options.SkipsAccounts:
		case !exists:
			v.reportProblem(line, "account %s does not exist (names are case-sensitive)", use.name)
		default:
			v.reportProblem(line, "account %s holds %s, and the payment is in %s", use.name,
				page[index].Currency, use.currency)
		}
	}
	return nil
}

// checkHoldCounts reports the payees for which the new and the open holds together exceed a limit of the ledger.
func (v *fileValidator) checkHoldCounts() error {
	payeeCounts := make(map[string]int64)
	firstLines := make(map[string]int)
	var payerCount int64
	for use, demand := range v.accounts {
		if demand.newCreditCount > 0 && (v.options.IsHeld || v.screenedAccounts[use.name]) {
			payee := chain.GetAccountFirm(use.name)
			payeeCounts[payee] += demand.newCreditCount
			firstLines[payee] = min(cmp.Or(firstLines[payee], demand.line), demand.line)
			payerCount += demand.newCreditCount
		}
	}
	if index := v.options.Index; index != nil && index.GetState().HasBalances {
		open, err := index.ListOpenHolds(client.SideDebit)
		if err != nil {
			return err
		}
		payerCount += int64(open.GetCount())
		if ledger.IsAtHoldLimit(v.protocol, payerCount-1, payerCount-1) { // Otherwise no payee can be at its limit.
			err = open.ReadEntries(func(hold *history.Entry) error {
				payeeCounts[chain.GetAccountFirm(hold.Counterparty)]++
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	for payee, line := range firstLines {
		if ledger.IsAtHoldLimit(v.protocol, payerCount-1, payeeCounts[payee]-1) {
			v.reportProblem(line, "the firm would have %d open holds to %s and %d in all, which exceeds the ledger's "+
				"limit; split the file, and import each part once the payee has answered the last",
				payeeCounts[payee], payee, payerCount)
		}
	}
	return nil
}
