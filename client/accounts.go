package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	defaultAccountPageSize = 1000
	maxAccountPageSize     = 10_000
)

// Account is an account's balance in minor units, proven against the state hash of a certified header.
type Account struct {
	Name     string
	Currency string
	Balance  int64
	// Held is the part of Balance that open holds reserve. The rest is available.
	Held int64
	// RequiresHolds means that another firm's plain transfer to the account is rejected.
	RequiresHolds bool
	// IsUnproven marks one validator's statement on a chain that still runs protocol 1, which has no such proofs.
	IsUnproven bool
}

func convertProvenAccount(state chain.AccountState) Account {
	attributes := chain.DecodeAccountAttributes(state.Attributes)
	return Account{
		Name: state.Name, Currency: state.Currency, Balance: state.Balance,
		Held: attributes.Held, RequiresHolds: attributes.RequiresHolds,
	}
}

// accountPage is a verified answer. lastName is the last name that it covers, or empty if no account follows.
type accountPage struct {
	accounts []Account
	height   uint64
	lastName string
}

// GetAccount returns an account and the current height at which it was read, or ErrAccountNotFound,
// which is proven too.
func (c *Client) GetAccount(ctx context.Context, name string) (Account, uint64, error) {
	if err := chain.ValidateAccount("account", name); err != nil {
		return Account{}, 0, err
	}
	page, err := readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (page accountPage, err error) {
		request := &apiv1.GetAccountRequest{Name: name, MinHeight: c.GetVerifiedHeight(), WithProof: true}
		response, err := e.getService().GetAccount(ctx, request)
		if err != nil {
			return page, err
		}
		page.height = response.GetTip().GetHeight()
		header, err := c.responses.acceptProofTip(ctx, e, response.GetTip(), request.MinHeight)
		if header == nil {
			if response.GetAccount().GetName() == name {
				page.accounts = []Account{convertUnprovenAccount(response.GetAccount())}
			}
			return page, err
		}
		state, found, err := chain.VerifyAccount(header, name, response.GetProof())
		if found && !state.IsClosed {
			page.accounts = []Account{convertProvenAccount(state)}
		}
		return page, err
	})
	if len(page.accounts) == 0 {
		return Account{}, page.height, cmp.Or(
			err,
			fmt.Errorf("%w: %s at height %d", ErrAccountNotFound, name, page.height),
		)
	}
	return page.accounts[0], page.height, nil
}

// ListAccounts returns up to limit accounts (0: 1,000; at most 10,000) whose names start with prefix and follow after,
// in order of name, with a proof that none is omitted, and the current height at which all of them were read. Closed
// accounts can shorten a page, and only an empty page ends the list.
func (c *Client) ListAccounts(ctx context.Context, prefix, after string, limit int) ([]Account, uint64, error) {
	limit = min(cmp.Or(max(limit, 0), defaultAccountPageSize), maxAccountPageSize)
	page, err := readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (accountPage, error) {
		page, err := c.fetchAccountPage(ctx, e, prefix, after, limit)
		// Each answer has its own height, so a short one is replaced and not continued.
		size := min(2*max(limit, defaultAccountPageSize), maxAccountPageSize)
		if err == nil && page.lastName != "" && len(page.accounts) < limit && size > limit {
			page, err = c.fetchAccountPage(ctx, e, prefix, after, size)
		}
		for err == nil && page.lastName != "" && len(page.accounts) == 0 {
			page, err = c.fetchAccountPage(ctx, e, prefix, page.lastName, size)
		}
		return page, err
	})
	return page.accounts[:min(len(page.accounts), limit)], page.height, err
}

func (c *Client) fetchAccountPage(
	ctx context.Context, e *endpoint, prefix, after string, limit int,
) (page accountPage, err error) {
	request := &apiv1.ListAccountsRequest{
		Prefix: prefix, After: after, Limit: uint32(limit), MinHeight: c.GetVerifiedHeight(), WithProof: true,
	}
	response, err := e.getService().ListAccounts(ctx, request)
	if err != nil {
		return page, err
	}
	page.height = response.GetTip().GetHeight()
	header, err := c.responses.acceptProofTip(ctx, e, response.GetTip(), request.MinHeight)
	if err != nil {
		return page, err
	}
	if header == nil {
		page.accounts, err = convertUnprovenPage(response.GetAccounts(), prefix, after)
		return page, err
	}
	proven, err := chain.VerifyAccountPage(header, prefix, after, response.GetProof())
	for _, state := range proven.Accounts {
		if !state.IsClosed {
			page.accounts = append(page.accounts, convertProvenAccount(state))
		}
		if !proven.IsLast {
			page.lastName = state.Name
		}
	}
	return page, err
}
