package governance

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/node/monitor"
)

func newRecordingCommand(t *testing.T) (*cobra.Command, *strings.Builder) {
	command, output := new(cobra.Command), new(strings.Builder)
	command.SetErr(output)
	command.SetContext(t.Context())
	return command, output
}

func TestCheckNamesTheSettingsThatAReadmissionEnds(t *testing.T) {
	for version, expected := range map[uint32]string{
		chain.ProtocolV5: "warning: firm-000 stays a member, and this change ends its suspension by the " +
			"authority \"vote\"\n" +
			"warning: firm-000 stays a member, and this change ends its quota accounts\n",
		chain.ProtocolV6: "",
	} {
		genesis := ledgertest.NewGenesis(4, 4)
		genesis.Parameters.ProtocolVersion = version
		firm := genesis.Firms[0]
		state, err := governance.NewState(genesis).PreviewActions([]governance.Action{
			{Kind: governance.Suspend, Name: firm.Name, Scope: chain.ScopeAll, Reason: "test"},
			{Kind: governance.SetQuota, Name: "accounts", Member: firm.Name, Value: 10},
			{Kind: governance.SetQuota, Name: "disk_budget", Value: 1 << 45},
		}, 1)
		require.NoError(t, err)
		command, output := newRecordingCommand(t)
		warnOfDroppedSettings(command, monitor.GovernanceSnapshot{State: state}, &governance.Change{
			Actions: []governance.Action{
				{Kind: governance.RemoveFirm, Name: firm.Name},
				{Kind: governance.AdmitParticipant, Name: firm.Name, Member: "firm-001", PaymentKeys: firm.PaymentKeys},
			},
		})
		require.Equal(t, expected, output.String())
	}
}

func TestRemovalReadsABoundedNumberOfAccounts(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const firmCount = 4
		genesis := ledgertest.NewGenesis(firmCount, firmCount*3*maxReadAccounts)
		genesis.Time = time.Now()
		network := apitest.Start(t, apitest.Options{FirmCount: firmCount, Genesis: genesis})
		network.CommitBlock()
		config := network.GetClientConfig(0)
		session := &connection.Session{Client: apitest.NewClient(t, config), Verifier: config.Verifier}
		command, output := newRecordingCommand(t)
		funded, err := readFundedAccounts(command, session, "firm-001")
		require.NoError(t, err)
		require.Equal(t, maxReadAccounts, funded.Count)
		require.Contains(t, output.String(), "only the first 10000 accounts of firm-001")
	})
}
