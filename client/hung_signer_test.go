package client_test

import (
	"crypto"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// hungSigner signs no batch before released is closed.
type hungSigner struct {
	crypto.Signer
	released chan struct{}
}

func (s hungSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if strings.HasPrefix(string(message), "wickerline/") {
		<-s.released
	}
	return s.Signer.Sign(random, message, options)
}

// The signer blocks under the submitter's mutex, which would stop a virtual clock.
func TestCallEndsWhileItsKeySignerHangs(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(50 * time.Millisecond)
	config := network.GetClientConfig(0)
	signer := hungSigner{credential.ConvertKey(config.Key), make(chan struct{})}
	config.KeySigner = signer
	config.Key = nil
	config.Timeout = 3 * time.Second
	c := apitest.NewClient(t, config)
	submitTransfer := func() error {
		_, err := c.Submit(t.Context(), apitest.NewTransfer(0, 1))
		return err
	}
	// On a starved machine, a call can time out before its batch reaches the signer.
	submitToSigner := func() (err error) {
		for range 20 {
			err = submitTransfer()
			if !errors.As(err, new(*client.PendingError)) || strings.Contains(err.Error(), "KeySigner") {
				break
			}
		}
		return err
	}
	err := submitToSigner()
	require.ErrorContains(t, err, "did not answer within")
	require.NotErrorAs(t, err, new(*client.PendingError))
	require.ErrorContains(t, submitToSigner(), "earlier request")
	close(signer.released)
	require.Eventually(t, func() bool { return submitTransfer() == nil }, time.Minute, 10*time.Millisecond)
}
