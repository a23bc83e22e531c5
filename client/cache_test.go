package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestCacheKeepsTheEndOfAnEpochForAnOfflineVerifier(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		genuine := network.CommitBlock()
		rotateConsensusKey(t, network, 0)
		cachePath := filepath.Join(t.TempDir(), "cache.json")
		for range 2 { // Neither process reads a block from the start of the new epoch.
			network.ClockOffsetMs.Add(2000)
			network.CommitBlock()
			config := network.GetClientConfig(0)
			config.CacheFile = cachePath
			c := apitest.NewClient(t, config)
			_, err := c.GetCommit(t.Context(), 0)
			require.NoError(t, err)
			c.Close()
		}

		offline := network.GetClientConfig(0).Verifier
		endedEpoch := offline.GetLatestEpoch()
		offline.LoadCache(cachePath)
		require.NoError(t, offline.VerifyCommit(chain.Commit{Header: genuine.Header, Certificate: genuine.Certificate}))
		start, err := apitest.NewClient(t, network.GetClientConfig(0)).GetCommit(t.Context(),
			offline.GetLatestEpoch().StartHeight)
		require.NoError(t, err)
		forged := *genuine.Header
		forged.TimeMs = start.Header.TimeMs + time.Second.Milliseconds()
		err = offline.VerifyCommit(chain.Commit{Header: &forged, Certificate: network.CertifyHeader(&forged, endedEpoch)})
		require.ErrorContains(t, err, "of the ended epoch")
	})
}
