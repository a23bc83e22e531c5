package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

const minAccountPageSize, maxAccountPageSize = 64, 1000

// accountUse is an account together with a currency that a file expects it to have.
type accountUse struct{ name, currency string }

func (v *validator) recordAccountUse(line int, name, currency string) {
	if _, isRecorded := v.accounts[accountUse{name, currency}]; !isRecorded {
		v.accounts[accountUse{strings.Clone(name), currency}] = line // name shares memory with its whole row.
	}
}

// checkAccounts reports the accounts for which the ledger would reject a payment, and so consume its
// ID. It walks the network's sorted account list, and skips the parts that the file does not use.
func (v *validator) checkAccounts() error {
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
		if !exists {
			v.reportProblem(v.accounts[use], "account %s does not exist (names are case-sensitive)", use.name)
		} else if page[index].Currency != use.currency {
			v.reportProblem(v.accounts[use], "account %s holds %s, and the payment is in %s", use.name,
				page[index].Currency, use.currency)
		} else if page[index].RequiresHolds && chain.GetAccountFirm(use.name) != v.options.Signer {
			if v.screenedAccounts[use.name] = true; v.options.IsAtomic {
				v.reportProblem(v.accounts[use], "account %s requires holds, which an all-or-nothing file cannot have",
					use.name)
			}
		}
	}
	return nil
}
