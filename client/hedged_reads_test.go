package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

// writeSlowResponse sends 2 MB at 1 Mbit/s, and reports whether it has sent all of it.
func writeSlowResponse(w http.ResponseWriter) (isComplete bool) {
	w.Header().Set("Content-Type", "application/proto")
	for range 160 {
		if _, err := w.Write(make([]byte, 12_500)); err != nil || http.NewResponseController(w).Flush() != nil {
			return false
		}
		time.Sleep(100 * time.Millisecond)
	}
	return true
}

// Expected: fewer concurrent downloads, since four on one slow link take four times as long.
func TestKnownIssueSlowReadDownloadsFromEveryEndpoint(t *testing.T) {
	t.Parallel()
	const endpointCount = 4
	network := apitest.Start(t, apitest.Options{})
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	errAllDownloading := errors.New("every endpoint is sending the block")
	var downloadCount atomic.Int64
	handlers := map[string]http.Handler{"GetBlock": http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if downloadCount.Add(1) == endpointCount {
			cancel(errAllDownloading)
		}
		if writeSlowResponse(w) {
			cancel(errors.New("a download has completed"))
		}
	})}
	var endpoints []string
	for range endpointCount {
		endpoints = append(endpoints,
			startProxy(t, network.Validators[0], func(method string) http.Handler { return handlers[method] }))
	}
	_, err := newClientOf(t, network, endpoints...).GetBlock(ctx, 1)
	require.Error(t, err)
	require.ErrorIs(t, context.Cause(ctx), errAllDownloading)
}
