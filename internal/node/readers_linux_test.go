package node_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func readResidentBytes(t *testing.T, validator *devnet.Validator) int {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", validator.GetPID()))
	require.NoError(t, err)
	var totalPages, residentPages int
	_, err = fmt.Sscan(string(data), &totalPages, &residentPages)
	require.NoError(t, err)
	return residentPages * os.Getpagesize()
}

// The chain has one validator, so any delay that the readers cause it delays every block.
func TestUnreadSubscriptionsAndHeavyQueriesLeaveBlockRateAndMemoryBounded(t *testing.T) {
	const subscriptionCount, queryClientCount, blockCount = 1000, 8, 30
	const maxBlockInterval, maxAddedBytes = time.Second, 512 << 20
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 1, ConfigOverrides: []string{
		fmt.Sprintf("[api.limits]\nsubscriptions = %[1]d\nconcurrent_requests = %[1]d", 2*subscriptionCount),
	}})
	validator, submitter := network.Validators[0], devnettest.NewClient(t, network, 0)
	// The history has 1.5 MB, so buffering it for each subscription would exceed maxAddedBytes threefold.
	for index := range 40 {
		submitTransfers(t, submitter, fmt.Sprint("history", index), 500)
	}
	baseBytes := readResidentBytes(t, validator)

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}
	service := apiv1.NewSettlementServiceClient(&http.Client{Transport: transport}, "http://"+validator.APIAddress,
		connect.WithGRPC())
	for range subscriptionCount {
		stream, err := service.StreamBlocks(t.Context(), &apiv1.StreamBlocksRequest{FromHeight: 1})
		require.NoError(t, err)
		require.Empty(t, stream.ResponseHeader().Get("Grpc-Status"), "the subscription is refused")
	}
	for range queryClientCount {
		startQueries(t, devnettest.NewClient(t, network, 0), 0)
	}

	start := time.Now()
	for index := range blockCount {
		submitTransfers(t, submitter, fmt.Sprint("block", index), 100)
		require.Less(t, readResidentBytes(t, validator)-baseBytes, maxAddedBytes)
	}
	require.Less(t, time.Since(start), blockCount*maxBlockInterval)
}
