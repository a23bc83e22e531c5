package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

func TestBlocksAreNotCalledPrunedWhileTheArchiveIsStopped(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		var lastHeight uint64
		for range 20 {
			lastHeight = f.CommitBlock().Header.Height
		}
		archive, index := f.Validators[0], f.openIndex()
		for _, validator := range f.Validators[1:] {
			require.NoError(t, validator.Store.Prune(5))
		}
		archive.Stop()
		config := f.GetClientConfig(0)
		config.Timeout = 2 * time.Second
		source := Source{Client: apitest.NewClient(t, config), Verifier: config.Verifier, Genesis: f.Genesis}
		err := index.CatchUp(t.Context(), source, lastHeight)
		require.ErrorIs(t, err, client.ErrBlockTimeout)
		require.NotContains(t, err.Error(), "no endpoint still has")

		require.NoError(t, archive.Store.Prune(5))
		archive.Start()
		source.Client = f.reader
		require.ErrorContains(t, index.CatchUp(t.Context(), source, lastHeight), "no endpoint still has")
	})
}
