package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api"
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

func TestHistoryIsReadWhileTheRemoteSignerIsDown(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		options := prunableOptions
		options.Config = api.Config{RequireTLS: true}
		f := startFixtureWith(t, options)
		lastHeight := f.commitEmptyBlocks(20)
		f.PruneWithHistory(10)
		f.Validators[0].Stop()
		f.Validators[0].IsSignerDown = true
		f.Validators[0].Start()
		require.NoError(t, f.catchUpTo(f.openIndex(), lastHeight))
	})
}

func TestHistoryIsNotCalledPrunedWhileItsValidatorIsStopped(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, prunableOptions)
		f.commitEmptyBlocks(20)
		f.PruneWithHistory(10)
		reader := client.FirmReader{Client: f.reader, Firm: ownFirm}
		f.Validators[0].Stop()
		_, err := reader.FindHistoryCommit(t.Context(), 1)
		require.ErrorIs(t, err, client.ErrPruned)
		require.False(t, IsPrunedEverywhere(err), err)
	})
}

func TestUsesAreRestoredFromAHistoryThatStartsLate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		options := prunableOptions
		options.ProtocolVersion = chain.ProtocolV4
		f := startFixtureWith(t, options)
		f.replaceOwnHistory(f.commitEmptyBlocks(10))
		f.commit(0, newKeyedPayment("rejected", 1<<40))
		lastHeight := f.commitEmptyBlocks(20)
		f.writeIndexOfRelease020()
		f.PruneWithHistory(lastHeight - 5)
		index := f.openIndex()
		f.restoreUses(index)
		require.Len(t, describeUses(t, index, "rejected"), 1)
	})
}
