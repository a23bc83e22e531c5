package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestWaitForKeysIsPartOfTheTimeout(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		config := network.GetClientConfig(0)
		config.Timeout = 4 * time.Second
		config.BatchLifetime = 300 * time.Millisecond
		var lastDeadlineMs atomic.Int64
		server := &scriptedServer{heightSource: network.Validators[0]}
		server.buildResponse = func(batch *chain.Batch) *apiv1.SubmitStreamResponse {
			lastDeadlineMs.Store(batch.DeadlineMs)
			refusal := &apiv1.Refusal{Code: apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, Retryable: true}
			return &apiv1.SubmitStreamResponse{Refusals: []*apiv1.BatchRefusal{{BatchId: batch.ID[:], Refusal: refusal}}}
		}
		_, submitHandler := apiv1.NewSettlementServiceHandler(server)
		readsResumeAt := time.Now().Add(config.Timeout / 2)
		proxy := newValidatorProxy(t, network.Validators[0])
		readProxy := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			time.Sleep(time.Until(readsResumeAt))
			proxy.ServeHTTP(w, request)
		})
		routes := http.NewServeMux()
		routes.Handle(apiv1.SettlementServiceSubmitStreamProcedure, submitHandler)
		routes.Handle("/", readProxy)
		config.Endpoints = []string{startMockServer(t, routes)}
		config.DialContext = apitest.DialContext
		config.DisableFallback = true

		transfer := apitest.NewTransfer(0, 1)
		transfer.Memo = "needs the payee's key"
		result := make(chan error, 1)
		require.NoError(t, apitest.NewClient(t, config).SubmitAsync(transfer,
			func(_ *client.Receipt, err error) { result <- err }))
		latestDeadline := time.Now().Add(config.Timeout + config.BatchLifetime)
		require.ErrorAs(t, <-result, new(*client.PendingError))
		require.LessOrEqual(t, lastDeadlineMs.Load(), latestDeadline.UnixMilli())
	})
}
