package cli

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// No validator runs, so the command knows only the genesis file, and cannot tell whether protocol 5 has started.
func TestOfflineSignerOfAnUpgradedChainSignsVersion2(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = chain.ProtocolV4
	network := devnettest.Create(t, devnet.Options{Parameters: parameters})
	output, err := devnettest.RunCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--sign-only",
		"--profile", network.Members[0].GetProfilePath())
	require.NoError(t, err)
	var request struct{ Batch []byte }
	require.NoError(t, json.Unmarshal([]byte(output), &request))
	batch, err := chain.DecodeBatch(request.Batch)
	require.NoError(t, err)
	require.True(t, batch.IsVersion2)
}
