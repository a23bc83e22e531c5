package report

import (
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/money"
)

// roundDown returns minorUnits without the decimal places that ISO 20022 cannot hold.
func roundDown(minorUnits int64, currency client.Currency) int64 {
	return minorUnits - minorUnits%iso20022.ComputeAmountStep(int(currency.Decimals))
}

// roundEntry returns the magnitude by which entry changes the rounded balance, so that a statement still adds up. That
// is its exact amount whenever ISO 20022 can hold it.
func roundEntry(entry *history.Entry, currency client.Currency) int64 {
	change := roundDown(entry.Balance, currency) - roundDown(entry.Balance-entry.Amount, currency)
	return max(change, -change)
}

// sumRoundedEntries returns the totals of roundEntry over statement.
func sumRoundedEntries(
	statement *history.Statement, currency client.Currency,
) (credits, debits *money.Total, err error) {
	if currency.Decimals <= iso20022.MaxAmountDecimals {
		return &statement.Credits, &statement.Debits, nil
	}
	credits, debits = new(money.Total), new(money.Total)
	return credits, debits, statement.ReadEntries(func(entry *history.Entry) error {
		if entry.Amount > 0 {
			credits.Add(roundEntry(entry, currency))
		} else {
			debits.Add(roundEntry(entry, currency))
		}
		return nil
	})
}
