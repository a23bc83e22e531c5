package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestKnownIssuePaidMessageIsAPossibleDuplicateAfterItsPayeeHasMovedItsCode(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	applyVote(t, network, nil,
		"assign_agent", "firm-000", "PAYRDEFF", "set_agent_account", "firm-000", "PAYRDEFF", "EUR", "firm-000/EUR",
		"assign_agent", "firm-001", "PAYEFRPP", "set_agent_account", "firm-001", "PAYEFRPP", "EUR", "firm-001/EUR")
	arguments := buildImportArguments(t, "a", testUETR)
	arguments = arguments[:slices.Index(arguments, "--agents")]
	requireOutcomeCounts(t, oneSettledPayment, 0, payer, arguments...)

	requireOutcome(t, "settled", 0, payee, "account", "open", "firm-001/other", "EUR")
	changeOwnKeys(t, network.Members[1], nil, "set_agent_account", "firm-001", "PAYEFRPP", "EUR", "firm-001/other")
	requireCommandError(t, "possible_duplicate", payer, arguments...)
	requireBalance(t, "0.00", payer, "firm-001/other")
}

func TestKnownIssueStatusNamesThePayeeForAHoldThatItsPayerHasReleased(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer := network.Members[0].GetProfilePath()
	requireOutcome(t, "hold_opened", 0, payer, "hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", "order-1")
	applyVote(t, network, nil, "suspend", "firm-001", "credits", "Notice 17")
	requireOutcome(t, "settled", 0, payer, "reject", "firm-000", "order-1")
	requireCommandError(t, "rejected by the payee", payer, "status", "order-1")
}

func TestKnownIssueVolumesAcceptAFirstHeightAboveTheChain(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	require.Equal(t, "payer,currency,kind,outcome,reason,count,value\n",
		requireCommand(t, "scheme", "volumes", "--from-height", "99999999", "--profile", profile))
}
