package money

import (
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
)

var euro, yen = chain.Currency{Code: "EUR", Decimals: 2}, chain.Currency{Code: "JPY"}

func TestAmountsParseExactly(t *testing.T) {
	for text, expected := range map[string]int64{
		"33.95": 3395, "0.29": 29, "7": 700, "7.5": 750, "1.500": 150, "007.10": 710,
		"92233720368547758.07": math.MaxInt64,
	} {
		actual, err := ParseAmount(text, euro)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
}

func TestInexactOrMalformedAmountsAreRefused(t *testing.T) {
	_, err := ParseAmount("1.005", euro)
	require.ErrorContains(t, err, "has 3 decimal places; EUR has 2")
	_, err = ParseAmount("1.5", yen)
	require.ErrorContains(t, err, "JPY has 0")
	_, err = ParseAmount("92233720368547758.08", euro)
	require.ErrorContains(t, err, "exceeds the maximum of 92233720368547758.07 EUR")
	for _, text := range []string{
		"", ".", ".5", "5.", "-1", "+1", "1,50", "1,000.00", "1 000", "1e3", "1.2.3", "1_0", "١",
	} {
		_, err = ParseAmount(text, euro)
		require.ErrorContains(t, err, "must be digits", text)
	}
}

func TestFormattedAmountsParseBack(t *testing.T) {
	require.Equal(t, "-0.05", FormatAmount(-5, euro))
	require.Equal(t, "1200", FormatAmount(1200, yen))
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Int64Min(0).Draw(t, "minor units")
		currency := chain.Currency{Code: "XTS", Decimals: rapid.Uint8Max(18).Draw(t, "decimals")}
		actual, err := ParseAmount(FormatAmount(expected, currency), currency)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func FuzzParseAmount(f *testing.F) {
	f.Add("33.95")
	f.Fuzz(func(t *testing.T, text string) {
		if minorUnits, err := ParseAmount(text, euro); err == nil {
			expected, isNumber := new(big.Rat).SetString(text)
			require.True(t, isNumber)
			require.Zero(t, expected.Cmp(big.NewRat(minorUnits, 100)))
		}
	})
}
