package monitor

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/wickerline/wickerline/money"
)

const (
	fundedAccountsPath = "/governance/funded-accounts"
	maxListedAccounts  = 10
	accountPageSize    = 10_000
)

// FundedAccounts describes the accounts of one name that hold money, for those who vote on its removal or admission.
type FundedAccounts struct {
	Count         int             `json:"count"`
	FirstAccounts []FundedAccount `json:"first_accounts"`
	// HasAccounts means that the name has an account, open or closed.
	HasAccounts bool `json:"has_accounts"`
}

// FundedAccount is an account with its balance in decimal form.
type FundedAccount struct {
	Name     string `json:"name"`
	Balance  string `json:"balance"`
	Currency string `json:"currency"`
}

// AddAccount counts account, and lists it if it is among the first maxListedAccounts.
func (f *FundedAccounts) AddAccount(account FundedAccount) {
	f.Count++
	if len(f.FirstAccounts) < maxListedAccounts {
		f.FirstAccounts = append(f.FirstAccounts, account)
	}
}

func (m *Monitor) serveFundedAccounts(w http.ResponseWriter, request *http.Request) {
	member := request.URL.Query().Get("member")
	funded := FundedAccounts{HasAccounts: m.sources.HasAccounts(member)}
	for after := ""; ; {
		page, _ := m.sources.ListAccounts(member+"/", after, accountPageSize)
		if len(page) == 0 {
			break
		}
		state, _ := m.sources.GetGovernance() // It follows the page, so it has the currencies of those accounts.
		for _, account := range page {
			if account.Balance != 0 {
				balance := money.FormatAmount(account.Balance, *state.FindCurrency(account.Currency))
				funded.AddAccount(FundedAccount{Name: account.Name, Balance: balance, Currency: account.Currency})
			}
		}
		after = page[len(page)-1].Name
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(funded)
}

// FetchFundedAccounts reads the accounts of member that hold money from the admin listener at address. The caller must
// be able to read that validator's dataDirectory.
func FetchFundedAccounts(ctx context.Context, address, dataDirectory, member string) (FundedAccounts, error) {
	var funded FundedAccounts
	header, err := readAuthorization(dataDirectory)
	if err != nil {
		return funded, err
	}
	body, err := fetchPath(ctx, address, fundedAccountsPath+"?member="+url.QueryEscape(member), header)
	if err != nil {
		return funded, err
	}
	if err := json.Unmarshal(body, &funded); err != nil {
		return funded, fmt.Errorf("decode the accounts of %s from %s: %w", member, address, err)
	}
	return funded, nil
}
