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

// firm-003 is down, so the quorum needs each of the others. firm-000 and firm-001 have declared protocol 6.
func TestCheckCountsOnlyValidatorsWithTheKeyAndProtocolOfTheNextState(t *testing.T) {
	newKey := chain.GeneratePrivateKey().GetPublicKey()
	rotation := governance.Action{Kind: governance.SetConsensusKey, Name: "firm-001", ConsensusKey: newKey}
	buildDeclaration := func(name string) governance.Action {
		return governance.Action{Kind: governance.DeclareProtocol, Name: name, Value: chain.ProtocolV6}
	}
	genesis := ledgertest.NewGenesis(4, 4)
	genesis.Parameters.ProtocolVersion = chain.ProtocolV5
	state, err := governance.NewState(genesis).PreviewActions([]governance.Action{
		buildDeclaration("firm-000"), buildDeclaration("firm-001"),
		{Kind: governance.ActivateProtocol, Value: chain.ProtocolV6, Height: 1000},
	}, 1)
	require.NoError(t, err)
	const lacksProtocol = "firm-001 is not known to run protocol version 6"
	for name, test := range map[string]struct {
		action   governance.Action
		peer     monitor.ValidatorReport // Of firm-001.
		expected string
	}{
		"key is not loaded":    {action: rotation, expected: "firm-001 is not known to have loaded its new key"},
		"key is loaded":        {action: rotation, peer: monitor.ValidatorReport{StagedKeys: []chain.PublicKey{newKey}}},
		"last declaration":     {action: buildDeclaration("firm-003"), expected: lacksProtocol},
		"repeated declaration": {action: buildDeclaration("firm-000")},
		"protocol is installed": {
			action: buildDeclaration("firm-003"), peer: monitor.ValidatorReport{SupportedProtocol: chain.ProtocolV6},
		},
		"stake of a declaration": {
			action: governance.Action{Kind: governance.SetStake, Name: "firm-001", Stake: 4}, expected: lacksProtocol,
		},
	} {
		test.peer.Name, test.peer.Voting = "firm-001", true
		report := &monitor.Report{ProtocolVersion: chain.ProtocolV5, Validators: []monitor.ValidatorReport{
			{Name: "firm-000", Voting: true, SupportedProtocol: chain.ProtocolV6}, test.peer,
			{Name: "firm-002", Voting: true, SupportedProtocol: chain.ProtocolV6},
		}}
		command, output := newRecordingCommand(t)
		warnOfLostQuorum(command, report, monitor.GovernanceSnapshot{State: state, Height: 1},
			&governance.Change{Actions: []governance.Action{test.action}})
		require.Contains(t, output.String(), test.expected, name)
		require.Equal(t, test.expected == "", output.Len() == 0, "%s: %s", name, output)
	}
}

func TestRemovalWithAnAdministratorWarnsOnceAndOfNoFrozenMoney(t *testing.T) {
	genesis := ledgertest.NewGenesis(4, 4)
	keys := []chain.PublicKey{chain.GeneratePrivateKey().GetPublicKey()}
	genesis.Participants = []chain.Participant{{Name: "client", Sponsor: "firm-003", PaymentKeys: keys}}
	genesis.Quotas = []chain.QuotaSetting{{Name: "disk_budget", Value: 1 << 50}}
	change := &governance.Change{Actions: []governance.Action{
		{Kind: governance.RemoveFirm, Name: "firm-003"},
		{
			Kind: governance.AppointAdministrator, Name: "firm-003",
			PaymentKeys: []chain.PublicKey{chain.GeneratePrivateKey().GetPublicKey()},
		},
	}}
	command, output := newRecordingCommand(t)
	require.NoError(t, writeChange(output, change))
	require.NoError(t, warnOfAffectedBalances(command, change, func(string) (funded monitor.FundedAccounts, _ error) {
		funded.AddAccount(monitor.FundedAccount{Name: "firm-003/EUR", Balance: "1.00", Currency: "EUR"})
		return funded, nil
	}))
	state := governance.NewState(genesis)
	_, err := state.PreviewActions(change.Actions, 1)
	require.NoError(t, err)
	warnOfLostSponsors(command, monitor.GovernanceSnapshot{State: state}, change)
	require.NotContains(t, output.String(), "until a vote appoints")
	for _, text := range []string{"holds 1.00 EUR", "gives the money", "add set_sponsor"} {
		require.Equal(t, 1, strings.Count(output.String(), text), text)
	}
}
