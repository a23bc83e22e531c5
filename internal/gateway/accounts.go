package gateway

import (
	"context"
	"fmt"
	"net/http"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/money"
)

const accountPageSize = 1000

type accountPage struct {
	Height   uint64        `json:"height"`
	Accounts []accountView `json:"accounts"`
}

type accountView struct {
	Name          string `json:"name"`
	Currency      string `json:"currency"`
	Balance       string `json:"balance"`
	Held          string `json:"held"`
	Available     string `json:"available"`
	RequiresHolds bool   `json:"requires_holds"`
}

// listAccounts returns a page of the firm's accounts, proven at a current height.
func (g *Gateway) listAccounts(c *call) error {
	after := c.query.Get("after")
	if after != "" && chain.ValidateAccount("after", after) != nil {
		return newParameterError("after", "must be the name of an account")
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), defaultWait)
	defer cancel()
	accounts, height, err := g.client.ListAccounts(ctx, g.config.Importer.Signer+"/", after, accountPageSize)
	if err != nil {
		return err
	}
	page := accountPage{Height: height, Accounts: make([]accountView, len(accounts))}
	for index, account := range accounts {
		currency, err := g.findCurrency(account.Currency, height)
		if err != nil {
			return err
		}
		page.Accounts[index] = accountView{
			Name: account.Name, Currency: account.Currency, RequiresHolds: account.RequiresHolds,
			Balance: money.FormatAmount(account.Balance, currency), Held: money.FormatAmount(account.Held, currency),
			Available: money.FormatAmount(account.Balance-account.Held, currency),
		}
	}
	writeJSON(c.writer, http.StatusOK, page)
	return nil
}

// findCurrency returns the currency with code in the block at height. It fails temporarily if governance may have added
// that since the last refresh. One that does not exist, as in a payment that has failed, has no decimals.
func (g *Gateway) findCurrency(code string, height uint64) (chain.Currency, error) {
	if latest := g.settings.Load(); latest != nil {
		if currency, isKnown := latest.options.Currencies[code]; isKnown || height <= latest.height {
			return currency, nil
		}
	}
	return chain.Currency{}, fmt.Errorf("the gateway has not read the currency %s yet", code)
}
