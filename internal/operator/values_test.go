package operator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/operator"
)

func TestChangeCannotTakeAnotherFirmsPeerAddress(t *testing.T) {
	state := governance.NewState(ledgertest.NewGenesis(4, 0))
	first, second := state.Firms[0], state.Firms[1]
	take := governance.Action{Kind: governance.SetAddress, Name: first.Name, PeerAddress: second.PeerAddress}
	require.ErrorContains(t, operator.CheckCollisions(state, []governance.Action{take}, 2), "of "+second.Name)
	release := governance.Action{Kind: governance.SetAddress, Name: second.Name, PeerAddress: "moved.example:7400"}
	require.NoError(t, operator.CheckCollisions(state, []governance.Action{take, release}, 2))
}

func TestParticipantCannotHaveAMembersNameInAnotherCase(t *testing.T) {
	genesis := ledgertest.NewGenesis(4, 0)
	genesis.Quotas = []chain.QuotaSetting{{Name: "disk_budget", Value: 1 << 50}}
	sponsor := genesis.Firms[0].Name
	keys := []chain.PublicKey{ledgertest.GetPaymentKey("corner").GetPublicKey()}
	admit := governance.Action{Kind: governance.AdmitParticipant, Name: "corner", Member: sponsor, PaymentKeys: keys}
	require.NoError(t, operator.CheckCollisions(governance.NewState(genesis), []governance.Action{admit}, 2))
	admit.Name = strings.ToUpper(sponsor)
	err := operator.CheckCollisions(governance.NewState(genesis), []governance.Action{admit}, 2)
	require.ErrorContains(t, err, "apart from case")
	genesis.Participants = []chain.Participant{{Name: admit.Name, Sponsor: sponsor, PaymentKeys: keys}}
	require.ErrorContains(t, operator.CheckGenesisValues(genesis), "apart from case")
}

func TestNoGenesisOrChangeGivesOneOfSeveralFirmsAQuorum(t *testing.T) {
	genesis := ledgertest.NewGenesis(4, 0)
	for stake, isRefused := range map[uint64]bool{6: false, 7: true} {
		change := []governance.Action{{Kind: governance.SetStake, Name: "firm-001", Stake: stake}}
		require.Equal(t, isRefused, operator.CheckSoleQuorum(governance.NewState(genesis), change, 2) != nil, stake)
	}
	genesis.Firms[1].Stake = 6
	removal := []governance.Action{{Kind: governance.RemoveFirm, Name: "firm-003"}}
	require.ErrorContains(t, operator.CheckSoleQuorum(governance.NewState(genesis), removal, 2), "firm-001 alone")

	genesis.Firms[1].Stake = 7
	require.ErrorContains(t, operator.CheckGenesisValues(genesis), "firm-001 alone")
	require.NoError(t, operator.CheckSoleQuorum(governance.NewState(genesis), removal, 2), "it had the quorum before")
	require.NotContains(t, fmt.Sprint(operator.CheckGenesisValues(ledgertest.NewGenesis(1, 0))), "alone")
}
