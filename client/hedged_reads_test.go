package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// Every endpoint sends an endless response, at one rate, as on a link that they share.
func TestSlowReadCancelsALaterDownloadThatIsNoFaster(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		errCancelled := errors.New("the client has cancelled a later download")
		var downloadCount atomic.Int64
		handlers := map[string]http.Handler{"GetBlock": http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			isFirst := downloadCount.Add(1) == 1
			w.Header().Set("Content-Type", "application/proto")
			for range time.Tick(10 * time.Millisecond) {
				if _, err := w.Write(make([]byte, 1250)); err != nil || http.NewResponseController(w).Flush() != nil {
					break
				}
			}
			if !isFirst {
				cancel(errCancelled)
			}
		})}
		var endpoints []string
		for range 4 {
			endpoints = append(endpoints,
				startProxy(t, network.Validators[0], func(method string) http.Handler { return handlers[method] }))
		}
		_, err := newClientOf(t, network, endpoints...).GetBlock(ctx, 1)
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorIs(t, context.Cause(ctx), errCancelled)
	})
}
