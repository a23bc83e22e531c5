package apiaddress_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/apiaddress"
)

func TestResolvedURLNeverDropsTLSOrPointsAtTheClientsMachine(t *testing.T) {
	key := chain.GeneratePrivateKey()
	for _, row := range []struct{ peerAddress, url, expected string }{
		{"firm.example:7400", "https://api.example:443", "https://api.example:443"},
		{"firm.example:7400", "https://0.0.0.0:7401", "https://firm.example:7401"},
		{"[2001:db8::1]:7400", "https://[::]:7401", "https://[2001:db8::1]:7401"},
		{"firm.example:7400", "http://api.example:80", ""},
		{"firm.example:7400", "https://127.0.0.1:7401", ""},
		{"firm.example:7400", "http://localhost:7401", ""},
		{"127.0.0.1:7400", "http://127.0.0.1:7401", "http://127.0.0.1:7401"},
	} {
		validator := chain.Validator{
			Name:         "firm",
			Site:         "a",
			Stake:        1,
			ConsensusKey: key.GetPublicKey(),
			PeerAddress:  row.peerAddress,
		}
		epoch, err := chain.NewEpoch(0, 1, chain.GetDefaultParameters(), nil, []chain.Validator{validator})
		require.NoError(t, err)
		record, err := chain.SignAPIAddress(chain.Hash{}, "firm", row.url, 1, key)
		require.NoError(t, err)
		require.Equal(t, row.expected, apiaddress.ResolveURL(record, epoch), "%+v", row)
	}
}
