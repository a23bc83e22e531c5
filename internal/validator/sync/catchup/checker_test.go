package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestBlocksAreCheckedByConcurrentJobsWithinABound(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	requests, sources := blocksync.New(0), []blocksync.Source{{Peer: "peer", BaseHeight: 1, Height: 100}}
	for range 5 {
		request := requests.PlanRequests(0, 0, sources)[0].Message
		response := &wire.BlocksResponse{Height: request.Height, Blocks: make([]wire.EncodedBlock, request.Count)}
		for index := range response.Blocks {
			response.Blocks[index].Block = []byte{0}
		}
		requests.HandleResponse(0, 0, "peer", response)
	}
	checker := blockChecker{env: f.Env, state: f.OpenLedger()}
	checker.startJobs(f.View, requests)
	require.Equal(t, maxCheckJobs, checker.jobCount)
	require.Nil(t, checker.takeBlock(f.View), "its job has not ended")
	for range 3 {
		f.RunJobs()
		checker.startJobs(f.View, requests)
	}
	require.Len(t, checker.checked, maxCheckedBlocks)
	require.Error(t, checker.takeBlock(f.View).err)
}
