package client

import (
	"fmt"
	"strings"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// Protocol 1 has no state proofs, so a balance is one validator's statement.

func convertUnprovenAccount(account *apiv1.Account) Account {
	return Account{
		Name: account.GetName(), Currency: account.GetCurrency(), Balance: account.GetBalance(), IsUnproven: true,
	}
}

// convertUnprovenPage checks the order and the range, so that a listing ends and stays within its prefix.
func convertUnprovenPage(page []*apiv1.Account, prefix, after string) (accounts []Account, err error) {
	for _, account := range page {
		if account.GetName() <= after || !strings.HasPrefix(account.GetName(), prefix) {
			return nil, fmt.Errorf(
				"account %.128q does not follow %.128q or lacks the prefix %q",
				account.GetName(),
				after,
				prefix,
			)
		}
		accounts, after = append(accounts, convertUnprovenAccount(account)), account.GetName()
	}
	return accounts, nil
}
