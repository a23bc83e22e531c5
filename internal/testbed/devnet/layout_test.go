package devnet

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

func loadReferenceTopology(t *testing.T) *wan.Topology {
	topology, err := wan.LoadTopology("reference")
	require.NoError(t, err)
	return topology
}

func TestGenerateWritesLoadableHomesAndProfiles(t *testing.T) {
	layout, err := Generate(t.TempDir(), Options{
		ValidatorCount: 3, CandidateCount: 1, Stakes: []uint64{5, 1}, PipelineDepth: 1,
		Accounts:        []chain.GenesisAccount{{Account: "firm-002/a", Currency: "CHF", Balance: 1 << 60}},
		ConfigOverrides: []string{`consensus.propose_timeout = "500ms"`},
	})
	require.NoError(t, err)
	require.Len(t, layout.Members, 4)
	require.Len(t, layout.Genesis.Firms, 3)
	require.Contains(t, layout.Genesis.Currencies, chain.Currency{Code: "CHF", Decimals: 2})
	for index, firm := range layout.Genesis.Firms {
		require.Equal(t, []uint64{5, 1, 5}[index], firm.Stake)
		loaded, err := home.Load(layout.Members[index].Directory)
		require.NoError(t, err)
		require.Equal(t, layout.ChainID, loaded.ChainID)
		require.Equal(t, firm.ConsensusKey, loaded.ConsensusKeys[0].GetPublicKey())
		require.Equal(t, firm.PeerAddress, loaded.Config.Peer.ListenAddress)
		require.Equal(t, 500*time.Millisecond, loaded.Config.Consensus.ProposeTimeout.Duration)

		profile, err := client.ReadProfile(layout.Members[index].GetProfilePath())
		require.NoError(t, err)
		config, err := profile.BuildConfig()
		require.NoError(t, err)
		require.Equal(t, firm.PaymentKeys[0], config.Key.GetPublicKey())
		require.Len(t, config.Endpoints, 3)
		require.Equal(t, loaded.Config.API.ListenAddress, config.Endpoints[0])
	}
	require.Len(t, layout.ListEndpoints(3), 4)

	_, err = Generate(layout.Directory, Options{ValidatorCount: 1})
	require.ErrorContains(t, err, "must be absent or empty")
}

func TestInvalidOptionsLeaveNoFiles(t *testing.T) {
	for expected, options := range map[string]Options{
		"validator count 0":        {},
		"pipeline_depth 99":        {ValidatorCount: 1, PipelineDepth: 99},
		`unknown key "log.colour"`: {ValidatorCount: 1, ConfigOverrides: []string{"log.colour = true"}},
		`unknown site "moon"`:      {ValidatorCount: 1, Topology: loadReferenceTopology(t), Sites: []string{"moon"}},
		"firm that is not in firms": {
			ValidatorCount: 1, Accounts: []chain.GenesisAccount{{Account: "firm-001/a", Currency: "EUR"}},
		},
	} {
		directory := t.TempDir()
		_, err := Generate(directory, options)
		require.ErrorContains(t, err, expected)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestSeparateMachinesGenerateTheSameNetwork(t *testing.T) {
	options := Options{
		ValidatorCount: 3, Hosts: []string{"alpha.example", "beta.example"}, Topology: loadReferenceTopology(t),
		KeySeed: "seed", GenesisTime: time.Unix(1_800_000_000, 0),
	}
	first, err := Generate(t.TempDir(), options)
	require.NoError(t, err)
	second, err := Generate(t.TempDir(), options)
	require.NoError(t, err)
	require.Equal(t, first.ChainID, second.ChainID)
	require.False(t, first.IsEmulated)
	require.Equal(t, []string{"alpha.example:7401", "beta.example:7401", "alpha.example:7404"}, first.ListEndpoints(0))
	config, err := home.ReadConfig(first.Members[2].Directory)
	require.NoError(t, err)
	require.Equal(t, ":7403", config.Peer.ListenAddress)
}

func TestEndpointsCoverTheOwnSiteAndThenEveryOtherByDistance(t *testing.T) {
	layout, err := Generate(t.TempDir(), Options{ValidatorCount: 24, Topology: loadReferenceTopology(t)})
	require.NoError(t, err)
	require.Equal(t, layout.Topology.FindShortestTour(), layout.Genesis.Sites)
	var expected []string
	for _, index := range []int{14, 20, 2, 15, 18, 19, 16, 17} { // Firm 14 is in eu-west.
		expected = append(expected, layout.Members[index].APIAddress)
	}
	require.Equal(t, expected, layout.ListEndpoints(14))
}

func TestPortsStayReservedUntilClose(t *testing.T) {
	first, err := Create(t.TempDir(), "unused", Options{ValidatorCount: 2})
	require.NoError(t, err)
	defer first.Close()
	address, err := net.ResolveTCPAddr("tcp", first.Members[0].PeerAddress)
	require.NoError(t, err)
	second, err := Create(t.TempDir(), "unused", Options{ValidatorCount: 1, FirstPort: address.Port})
	require.NoError(t, err)
	defer second.Close()
	for _, member := range first.Members {
		require.NotContains(t, []string{member.PeerAddress, member.APIAddress, member.AdminAddress},
			second.Members[0].PeerAddress)
	}

	_, err = Open(first.Directory, "unused")
	require.ErrorContains(t, err, "belongs to a running network")
	require.NoError(t, first.Close())
	reopened, err := Open(first.Directory, "unused")
	require.NoError(t, err)
	require.NoError(t, reopened.Close())

	_, err = Open(filepath.Join(first.Directory, "absent"), "unused")
	require.ErrorIs(t, err, ErrNoNetwork)
}

func TestDefaultQuotasFitTheDiskBudgetWithTheMostParticipants(t *testing.T) {
	options, err := Options{ValidatorCount: 4, ParticipantCount: chain.MaxParticipants}.applyDefaults()
	require.NoError(t, err)
	genesis := ledgertest.NewGenesis(options.ValidatorCount, 0)
	genesis.Participants, genesis.Quotas = options.buildParticipants(), options.Quotas
	require.NoError(t, governance.ValidateGenesis(genesis))
}
