package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/ledger"
)

const minAccountPageSize, maxAccountPageSize = 64, 1000

// accountUse is an account together with a currency that a file expects it to have.
type accountUse struct{ name, currency string }

// accountDemand is the line and the column of an account's first use, and the sum of its debits up to math.MaxInt64.
type accountDemand struct {
	line     int
	column   string
	debitSum int64
	// newCreditCount counts the new payments to the account.
	newCreditCount int64
}

func (v *fileValidator) recordAccountUse(line int, name, currency string, debitAmount int64) {
	use := accountUse{name, currency}
	demand := v.accountUses[use]
	if demand == nil {
		use.name, demand = strings.Clone(name), &accountDemand{line: line} // name shares memory with its whole row.
		demand.column = "credit_account"
		if debitAmount > 0 {
			demand.column = "debit_account"
		}
		v.accountUses[use] = demand
	}
	demand.debitSum += min(debitAmount, math.MaxInt64-demand.debitSum)
}

// maxCachedAccounts bounds an accountCache, at about 150 bytes for each.
const maxCachedAccounts = 400_000

// accountCache holds the accounts that the files of one view have used. One that does not exist has no name.
type accountCache struct {
	mutex    sync.RWMutex
	accounts map[string]client.Account
	reads    singleflight.Group
}

func (c *accountCache) findAccount(name string) (account client.Account, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	account, isCached = c.accounts[name]
	return account, isCached
}

func (c *accountCache) addAccount(name string, account client.Account) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.accounts == nil {
		c.accounts = make(map[string]client.Account)
	}
	if len(c.accounts) < maxCachedAccounts {
		c.accounts[name] = account
	}
}

// accountWalk reads the network's sorted account list, and skips the parts that a file does not use.
type accountWalk struct {
	client      *client.Client
	cache       *accountCache
	page        []client.Account
	lastListed  string
	isExhausted bool
	// pageSize grows while usedCount shows that the file uses much of a page, so that scattered accounts cost a small
	// proof each.
	pageSize, usedCount int
}

// loadAccount takes names in ascending order.
func (w *accountWalk) loadAccount(ctx context.Context, name string) (account client.Account, err error) {
	if account, isCached := w.cache.findAccount(name); isCached {
		return account, nil
	}
	for !w.isExhausted && w.lastListed < name {
		if w.pageSize *= 2; 8*w.usedCount < len(w.page) {
			w.pageSize /= 4
		}
		w.pageSize = min(max(w.pageSize, minAccountPageSize), maxAccountPageSize)
		w.usedCount = 0
		// A name without its last character sorts just before it.
		if w.page, err = w.readPage(ctx, max(w.lastListed, name[:len(name)-1])); err != nil {
			return account, fmt.Errorf("list accounts: %w", err)
		}
		if w.isExhausted = len(w.page) == 0 || w.page[len(w.page)-1].Name <= w.lastListed; !w.isExhausted {
			w.lastListed = w.page[len(w.page)-1].Name
		}
	}
	w.usedCount++
	index, exists := slices.BinarySearchFunc(w.page, name, func(account client.Account, name string) int {
		return strings.Compare(account.Name, name)
	})
	if exists {
		account = w.page[index]
	}
	w.cache.addAccount(name, account)
	return account, nil
}

// readPage shares one read among the concurrent files that need it. The client's timeout bounds that read.
func (w *accountWalk) readPage(ctx context.Context, after string) ([]client.Account, error) {
	pageSize := w.pageSize
	results := w.cache.reads.DoChan(fmt.Sprint(pageSize, " ", after), func() (any, error) {
		page, _, err := w.client.ListAccounts(context.WithoutCancel(ctx), "", after, pageSize)
		return page, err
	})
	select {
	case result := <-results:
		return result.Val.([]client.Account), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// checkAccounts reports the accounts for which the ledger would reject a payment, and so consume its ID.
func (v *fileValidator) checkAccounts() error {
	uses := slices.SortedFunc(maps.Keys(v.accountUses), func(a, b accountUse) int {
		return cmp.Or(strings.Compare(a.name, b.name), strings.Compare(a.currency, b.currency))
	})
	walk := accountWalk{client: v.Client, cache: &v.accounts}
	loadAccount := walk.loadAccount
	if v.IsService {
		loadAccount = func(ctx context.Context, name string) (client.Account, error) {
			return v.importer.accounts.loadAccount(ctx, v.Client, name)
		}
	}
	for _, use := range uses {
		account, err := loadAccount(v.ctx, use.name)
		if err != nil {
			return err
		}
		exists := account.Name != ""
		line, debitSum := v.accountUses[use].line, v.accountUses[use].debitSum
		// An earlier file of the same view may have spent the balance.
		if v.MaxViewAge == 0 && debitSum > 0 && debitSum <= account.Balance-account.Held {
			v.fundedAccounts[use.name] = true
		}
		isUsable := exists && account.Currency == use.currency
		isScreened := isUsable && account.RequiresHolds && chain.GetAccountFirm(use.name) != v.Signer
		if isScreened {
			v.screenedAccounts[use.name] = true
		}
		switch {
		case isScreened && v.options.IsAtomic && (!v.options.SkipsAccounts || v.firstNewLine != 0):
			v.reportProblem(line, "account %s requires holds, which an all-or-nothing file cannot have", use.name)
		case isUsable || v.options.SkipsAccounts:
		case !exists:
			v.reportColumnProblem(line, v.accountUses[use].column, "account %s does not exist (names are case-sensitive)",
				use.name)
		default:
			v.reportColumnProblem(line, "currency", "account %s holds %s, and the payment is in %s", use.name,
				account.Currency, use.currency)
		}
	}
	return nil
}

// checkHoldCounts reports the payees for which the new and the open holds together exceed a limit of the ledger.
func (v *fileValidator) checkHoldCounts() error {
	payeeCounts := make(map[string]int64)
	firstLines := make(map[string]int)
	var payerCount int64
	for use, demand := range v.accountUses {
		if demand.newCreditCount > 0 && (v.options.IsHeld || v.screenedAccounts[use.name]) {
			payee := chain.GetAccountFirm(use.name)
			payeeCounts[payee] += demand.newCreditCount
			firstLines[payee] = min(cmp.Or(firstLines[payee], demand.line), demand.line)
			payerCount += demand.newCreditCount
		}
	}
	isAtLimit := func(payeeCount int64) bool {
		return ledger.IsAtHoldLimit(v.protocol, payerCount-1, chain.MaxIdempotencyKeys*(payerCount-1), payeeCount-1)
	}
	err := v.importer.UseIndex(v.ctx, 0, func(index *history.Index) error {
		if !index.GetState().HasBalances {
			return nil
		}
		open, err := index.ListOpenHolds(v.ctx, client.SideDebit)
		if err != nil {
			return err
		}
		payerCount += int64(open.GetCount())
		if !isAtLimit(payerCount) { // Then no payee is at its limit.
			return nil
		}
		return open.ReadEntries(func(hold *history.Entry) error {
			payeeCounts[chain.GetAccountFirm(hold.Counterparty)]++
			return nil
		})
	})
	if err != nil {
		return err
	}
	for payee, line := range firstLines {
		if isAtLimit(payeeCounts[payee]) {
			v.reportProblem(line, "the firm would have %d open holds to %s and %d in all, which exceeds the ledger's "+
				"limit; split the file, and import each part once the payee has answered the last",
				payeeCounts[payee], payee, payerCount)
		}
	}
	return nil
}
