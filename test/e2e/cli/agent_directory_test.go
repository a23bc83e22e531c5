package cli

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/backoffice"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestCachedDirectoryHasAChangeThatItsClientHasNotSeen(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	applyVote(t, network, nil, "assign_agent", "firm-001", "PAYEFRPP",
		"set_agent_account", "firm-001", "PAYEFRPP", "EUR", "firm-001/EUR")
	directory := &backoffice.AgentDirectory{Client: devnettest.NewClient(t, network, 0)}
	requireAccount := func(expected string) {
		agents, err := directory.FindAgents(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{expected}, slices.Collect(maps.Values(agents)))
	}
	requireAccount("firm-001/EUR")
	applyVote(t, network, nil, "remove_agent", "firm-001", "PAYEFRPP", "assign_agent", "firm-000", "PAYEFRPP",
		"set_agent_account", "firm-000", "PAYEFRPP", "EUR", "firm-000/EUR")
	requireAccount("firm-000/EUR")
}
