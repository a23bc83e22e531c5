package gateway

import (
	"context"
	"crypto"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

type switchedSigner struct {
	crypto.Signer
	isDown atomic.Bool
}

func (s *switchedSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	if s.isDown.Load() {
		return nil, errors.New("CKR_DEVICE_REMOVED")
	}
	return nil, nil
}

func TestGatewayIsNotReadyWhileItsKeyCannotSign(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		token := new(switchedSigner)
		i := startInstance(t, startNetwork(t), 0, func(config *Config) { config.Key = token })
		isReady := func() bool { return i.sendRequest("GET", "/readyz", "", "").statusCode == http.StatusOK }
		token.isDown.Store(true)
		apitest.WaitUntil(t, func() bool { return !isReady() })
		refusal := decodeResponse[requestError](t, i.sendPayment(buildInput("a", "1"), ""), http.StatusServiceUnavailable)
		require.Contains(t, refusal.Message, "CKR_DEVICE_REMOVED")
		token.isDown.Store(false)
		apitest.WaitUntil(t, isReady)
	})
}

func TestGatewayEndsOnceItsIndexCannotBeWritten(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var index *history.Index
		i := startInstance(t, startNetwork(t), 0, func(config *Config) {
			openIndex := config.Importer.OpenIndex
			config.Importer.OpenIndex = func(ctx context.Context) (_ *history.Index, err error) {
				index, err = openIndex(ctx)
				return index, err
			}
		})
		i.expectedErr = history.ErrCommitFailed
		require.NoError(t, index.Close())
		apitest.WaitUntil(t, func() bool { return i.servingCtx.Err() != nil })
	})
}
