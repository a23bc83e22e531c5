package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
)

type emptyBlockLog struct{}

func (emptyBlockLog) GetRange() (base, height uint64) { return 1, 0 }

// followLeader downloads 100,000 blocks for a minute of simulated time. The local leader claims leaderLead blocks more
// than the validator has. Each step gains siteProgress heights from the own site alone, or else allPeersProgress. It
// returns the share of the steps in which other sites were sources.
func followLeader(t *testing.T, leaderLead, siteProgress, allPeersProgress uint64) float64 {
	const networkHeight, stepCount = 100_000, int(time.Minute / planInterval)
	f := componenttest.New(t, 3, 2)
	f.View.Self = 1 // Validator 0 is the other member of the site, and leads.
	f.Env.Name = f.View.Epoch.Validators[1].Name
	table := peers.NewTable(f.Env, emptyBlockLog{})
	table.Participation.UpdateEpoch(f.View)
	table.UpdateRelays(f.View, nil)
	leader := table.AddPeer(f.View, f.View.Epoch.Validators[0].Name)
	for _, validator := range f.View.Epoch.Validators[2:] {
		table.AddPeer(f.View, validator.Name).Height = networkHeight
	}
	var sharing siteSharing
	remoteCount := 0
	for range stepCount {
		leader.Height = f.View.Height + leaderLead
		table.RefreshClaims(f.View)
		isRemote := func(source blocksync.Source) bool { return source.Peer != leader.Name }
		if slices.ContainsFunc(sharing.preferOwnSite(f.View, table, listSources(f.View, table)), isRemote) {
			remoteCount++
			f.View.Height += allPeersProgress
		} else {
			f.View.Height += siteProgress
		}
		f.View.Now += planInterval
	}
	return float64(remoteCount) / float64(stepCount)
}

func TestFollowerPrefersTheFasterOfItsSiteAndAllPeers(t *testing.T) {
	require.Greater(t, followLeader(t, 2, 2, 100), 0.8, "the leader passes on 20 blocks a second")
	require.Greater(t, followLeader(t, 1000, 50, 100), 0.8, "the leader halves the rate")
	require.Less(t, followLeader(t, 1000, 100, 10), 0.2, "the link between the sites is the limit")
}

func TestFollowerOfAStoppedLeaderStaysWithOtherSites(t *testing.T) {
	require.Greater(t, followLeader(t, 0, 0, 1), 0.95)
}

func TestFollowerAsksOnlyItsPredecessorsIfMuchOfItsSiteIsBehind(t *testing.T) {
	const siteSize = 8
	f := componenttest.New(t, 3, siteSize)
	f.View.Self = 2
	f.Env.Name = f.View.Epoch.Validators[2].Name
	table := peers.NewTable(f.Env, emptyBlockLog{})
	table.Participation.UpdateEpoch(f.View)
	table.UpdateRelays(f.View, nil)
	for index, validator := range f.View.Epoch.Validators {
		if index != f.View.Self {
			table.AddPeer(f.View, validator.Name).Height = 1000
		}
	}
	listSourceIndexes := func() (indexes []int) {
		table.RefreshClaims(f.View)
		for _, source := range new(siteSharing).preferOwnSite(f.View, table, listSources(f.View, table)) {
			index, _ := f.View.Epoch.FindValidator(source.Peer)
			indexes = append(indexes, index)
		}
		return indexes
	}
	require.Len(t, listSourceIndexes(), siteSize-1)
	for _, validator := range f.View.Epoch.Validators[3:siteSize] {
		table.FindPeer(validator.Name).Height = f.View.Height
	}
	require.ElementsMatch(t, []int{0, 1, siteSize - 1}, listSourceIndexes())
}

func TestFollowerReturnsToALeaderThatStartedLate(t *testing.T) {
	const lag, progress = 10_000, 300
	var sharing siteSharing
	sharing.endWindow(0, lag, false)
	require.True(t, sharing.usesAllPeers)
	sharing.endWindow(progress, lag, true)
	require.False(t, sharing.usesAllPeers)

	sharing.endWindow(0, lag, false)
	sharing.endWindow(progress, lag, true)
	require.True(t, sharing.usesAllPeers, "a leader that has nothing a second time is measured")
}
