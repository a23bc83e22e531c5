package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestLatestBlockThatASnapshotHasSkippedIsRefusedAsRetryable(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		validator := network.Validators[0]
		validator.Stop()
		_, height := validator.Store.GetRange()
		var err error
		validator.Store, err = blocklog.Open(disk.NewMemory(), network.ChainID, blocklog.Options{})
		require.NoError(t, err)
		require.NoError(t, validator.Store.SkipTo(blocklog.Skip{Height: height}))
		validator.Start()

		service := newService(t, validator, "", nil)
		_, err = service.GetBlock(t.Context(), &apiv1.GetBlockRequest{})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
		stream, err := service.StreamBlocks(t.Context(), &apiv1.StreamBlocksRequest{})
		require.NoError(t, err)
		require.False(t, stream.Receive())
		requireRefusal(t, stream.Err(), apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
	})
}
