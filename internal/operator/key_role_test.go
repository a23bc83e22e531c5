package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestParseKeyRole(t *testing.T) {
	for text, expected := range map[string]chain.KeyRole{
		"unrestricted":   {},
		"read-only":      {IsReadOnly: true},
		"screening-only": {IsScreeningOnly: true},
		"EUR:daily=7":    {Limits: []chain.KeyLimit{{Currency: "EUR", DailyAmount: 7}}},
		"EUR:max=1.50":   {Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: 150}}},
		"EUR:approval=5:max=9,JPY": {Limits: []chain.KeyLimit{
			{Currency: "EUR", MaxAmount: 9, ApprovalThreshold: 5}, {Currency: "JPY"},
		}},
	} {
		role, err := parseKeyRole(text)
		require.NoError(t, err)
		require.Equal(t, expected, *role)
	}
	for _, text := range []string{
		"", "readonly", "EUR:max=1.5", "EUR:max=0", "EUR:max=1:max=2", "EUR:limit=1", "EUR,EUR",
		"EUR:max=1:approval=2",
	} {
		_, err := parseKeyRole(text)
		require.Error(t, err, text)
	}
}
