package client_test

import (
	"crypto"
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

func TestCallEndsWhileItsKeySignerHangs(t *testing.T) {
	apitest.RunInVirtualTime(t, checkHungKeySigner)
}

func checkHungKeySigner(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(50 * time.Millisecond)
	config := network.GetClientConfig(0)
	signer := hungSigner{credential.ConvertKey(config.Key), make(chan struct{})}
	config.KeySigner = signer
	config.Key = nil
	signedBatchCount := 0
	config.OnBatchSigned = func(client.Hash) { signedBatchCount++ }
	config.Timeout = 3 * time.Second
	c := apitest.NewClient(t, config)
	submitTransfer := func() error {
		_, err := c.Submit(t.Context(), apitest.NewTransfer(0, 1))
		return err
	}
	err := submitTransfer()
	require.ErrorContains(t, err, "did not answer within")
	require.NotErrorAs(t, err, new(*client.PendingError))
	require.ErrorContains(t, submitTransfer(), "earlier request")
	close(signer.released)
	require.Eventually(t, func() bool { return submitTransfer() == nil }, time.Minute, 10*time.Millisecond)
	require.Equal(t, 1, signedBatchCount)
}
