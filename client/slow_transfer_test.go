package client_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

// throttledConnection receives at most 40 KB per second.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Read(buffer []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 2000)])
}

func TestBlockThatIsArrivingOutlastsEveryTimeout(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{})
	transfers := make([]client.Operation, 400)
	for index := range transfers {
		transfers[index] = apitest.NewTransfer(0, 1)
		transfers[index].Memo = strings.Repeat("m", chain.MaxMemoBytes)
	}
	height := network.CommitBlock(network.SignBatch(0, transfers...)).Header.Height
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
	require.Equal(t, len(transfers), resultCount)
}
