package client_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// throttledConnection receives at most 40 KB per second.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Read(buffer []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 2000)])
}

const largeBlockTransferCount = 400

// commitLargeBlock returns the height of a block that takes over 5 s on a throttledConnection.
func commitLargeBlock(network *apitest.Network) uint64 {
	transfers := make([]client.Operation, largeBlockTransferCount)
	for index := range transfers {
		transfers[index] = apitest.NewTransfer(0, 1)
		transfers[index].Memo = strings.Repeat("m", chain.MaxMemoBytes)
	}
	return network.CommitBlock(network.SignBatch(0, transfers...)).Header.Height
}

func TestBlockThatIsArrivingOutlastsEveryTimeout(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		height := commitLargeBlock(network)
		config := network.GetClientConfig(0)
		config.Timeout = 4 * time.Second // Less than the block takes.
		dial := config.DialContext
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			return throttledConnection{connection}, err
		}
		c := apitest.NewClient(t, config)
		_, err := c.GetCommit(t.Context(), height)
		require.NoError(t, err)
		resultCount := 0
		require.NoError(t, c.ReadBlocks(t.Context(), height, height, func(block *client.CommittedBlock) error {
			resultCount = len(block.Results)
			return nil
		}))
		require.Equal(t, largeBlockTransferCount, resultCount)
	})
}

func TestPrunedBlocksComeFromASlowArchiveThatIsTheLastEndpoint(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		var height uint64
		for range 12 {
			height = network.CommitBlock().Header.Height
		}
		pruned, archive := network.Validators[0], network.Validators[1]
		require.NoError(t, pruned.Store.Prune(height))
		var endpoints []string
		for range 4 {
			endpoints = append(endpoints, startProxy(t, pruned, func(string) http.Handler { return nil }))
		}
		skipBlock := func(*client.CommittedBlock) error { return nil }
		require.ErrorIs(t, newClientOf(t, network, endpoints...).ReadBlocks(t.Context(), 1, height, skipBlock),
			client.ErrPruned)
		endpoints = append(endpoints, startProxy(t, archive, func(string) http.Handler {
			time.Sleep(600 * time.Millisecond)
			return nil
		}))
		require.NoError(t, newClientOf(t, network, endpoints...).ReadBlocks(t.Context(), 1, height, skipBlock))
	})
}

// closeSignalConnection calls onClose when it is closed.
type closeSignalConnection struct {
	net.Conn
	onClose func()
}

func (c closeSignalConnection) Close() error {
	c.onClose()
	return c.Conn.Close()
}

func TestStreamClosesTheConnectionOfABlockThatItAbandons(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		height := commitLargeBlock(network)
		ctx, cancel := context.WithCancel(t.Context())
		config := network.GetClientConfig(0)
		dial := config.DialContext
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			return closeSignalConnection{throttledConnection{connection}, cancel}, err
		}
		err := apitest.NewClient(t, config).ReadBlocks(ctx, height, height, func(*client.CommittedBlock) error { return nil })
		require.ErrorIs(t, err, context.Canceled)
	})
}
