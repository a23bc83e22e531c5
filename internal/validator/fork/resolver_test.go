package fork

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestNonMemberAnnouncesAResolutionOnlyOnceItsBranchIsConfirmed(t *testing.T) {
	for _, isAdmitted := range []bool{false, true} {
		f := componenttest.New(t, 1, 4)
		resolution := wire.Resolution{Height: 5, BlockHash: chain.Hash{1}, ThroughHeight: 100}
		log, err := Open(f.Disk, resolution)
		require.NoError(t, err)
		blockLog, err := store.Open(f.Disk, f.Env.ChainID, store.Options{})
		require.NoError(t, err)
		require.NoError(t, blockLog.SkipTo(store.Skip{Height: 50}))
		f.View.Height = 50
		f.View.AppliedHeight = 50
		f.View.Self = component.NoValidator
		resolver := newResolver(f.Env, log, blockLog)
		resolver.CheckBranch(f.View)
		if isAdmitted {
			f.View.Self = 1
		}
		resolver.advanceResolutions(f.View, peers.NewTable(f.Env, blockLog))
		require.Empty(t, resolver.ListFollowed())
		require.Equal(t, isAdmitted, resolver.GetSummary() != nil)

		resolver.AddPeer("follower", true)
		resolver.peers["follower"].resolutions = []wire.Resolution{resolution}
		resolver.confirmBranch(f.View, &peers.Peer{Name: "follower"}, &wire.Tip{Height: 50})
		require.Equal(t, []wire.Resolution{resolution}, resolver.ListFollowed())
		require.Nil(t, resolver.GetSummary())
	}
}
