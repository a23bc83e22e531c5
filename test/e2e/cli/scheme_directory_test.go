package cli

import (
	"slices"
	"testing"

	"github.com/wickerline/wickerline/chain"
)

func TestPaidMessageKeepsItsResultAfterItsPayeeHasMovedItsCode(t *testing.T) {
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
	requireOutcomeCounts(t, oneSettledPayment, 0, payer, arguments...)
	requireBalance(t, "0.00", payer, "firm-001/other")
}
