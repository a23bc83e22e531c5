package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestUnconfirmedBlockIsRefused(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		height := network.CommitBlock().Header.Height
		network.CommitBlock()
		validator := network.Validators[0]
		validator.Stop()
		validator.Start()
		service := newService(t, validator, "", nil)
		for _, isHeaderOnly := range []bool{false, true} {
			request := &apiv1.GetBlockRequest{Height: height, HeaderOnly: isHeaderOnly}
			validator.UnconfirmedHeight.Store(height)
			_, err := service.GetBlock(t.Context(), request)
			requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
			validator.UnconfirmedHeight.Store(height - 1)
			_, err = service.GetBlock(t.Context(), request)
			require.NoError(t, err)
		}
	})
}
