package payments

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// Expected: no error, if the chain is really stalled. A validator that is cut off must still give one.
func TestKnownIssueCommandWithAChosenIDSendsNothingInAStall(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		require.Error(t, checkChosenIDWithoutAQuorum(t, apitest.Start(t, apitest.Options{}), 1))
	})
}

// A validator that is cut off looks like a stall, while other validators may settle an import with that TxId.
func TestChosenIDNeedsACurrentIndexAfterADeclaration(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitBlock()
		createdAtMs := network.GetTime().UnixMilli()
		declaration, err := chain.BuildDeclaration(client.GenerateID(createdAtMs), createdAtMs, chain.TxIDIsUniquePerDate)
		require.NoError(t, err)
		require.True(t, network.CommitBlock(network.SignBatch(0, declaration)).Results[0].IsApplied())
		require.Error(t, checkChosenIDWithoutAQuorum(t, network, 1))
	})
}

func TestDenialsOfSeveralValidatorsWithoutAQuorumSendNothing(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		require.Error(t, checkChosenIDWithoutAQuorum(t, apitest.Start(t, apitest.Options{}), 2))
	})
}

func checkChosenIDWithoutAQuorum(t *testing.T, network *apitest.Network, endpointCount int) error {
	network.CommitBlock()
	network.HasNoQuorum.Store(true)
	config := network.GetClientConfig(0)
	config.Endpoints, config.DisableFallback = config.Endpoints[:endpointCount], true
	sdk := apitest.NewClient(t, config)
	session := &connection.Session{
		Client: sdk, Verifier: config.Verifier, Genesis: network.Genesis, Keyring: sdk.GetKeyring(),
		Profile: client.Profile{Signer: config.Signer},
	}
	command := new(cobra.Command)
	command.SetContext(t.Context())
	command.SetErr(io.Discard)
	options := SubmitOptions{id: "invoice-17", Options: connection.Options{
		ProfilePath: filepath.Join(t.TempDir(), "client.toml"), Timeout: 30 * time.Second,
	}}
	transfer := apitest.NewTransfer(0, 1)
	transfer.ID = options.id
	return options.checkIDsBeforeSending(command, session, transfer)
}
