package money

import (
	"math/big"

	"github.com/wickerline/wickerline/chain"
)

// Currencies holds a network's currencies by code.
type Currencies map[string]chain.Currency

// Total is a sum of minor units. Unlike a balance it may exceed 64 bits, since money circulates.
type Total struct {
	Count int
	sum   big.Int
}

// Add adds one amount.
func (t *Total) Add(minorUnits int64) {
	t.Count++
	t.sum.Add(&t.sum, big.NewInt(minorUnits))
}

// ConvertToUnits returns the exact sum in whole currency units.
func (t *Total) ConvertToUnits(currency chain.Currency) *big.Rat {
	return new(big.Rat).SetFrac(&t.sum, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(currency.Decimals)), nil))
}

// FormatSum returns the sum in the form of FormatAmount.
func (t *Total) FormatSum(currency chain.Currency) string {
	return t.ConvertToUnits(currency).FloatString(int(currency.Decimals))
}

// Totals holds one Total per currency code.
type Totals map[string]*Total

// Add adds one amount to the total of currency.
func (t Totals) Add(currency string, minorUnits int64) {
	if t[currency] == nil {
		t[currency] = new(Total)
	}
	t[currency].Add(minorUnits)
}
