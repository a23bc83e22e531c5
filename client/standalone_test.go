package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/keyfile"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// opaqueSigner hides the type of its key, as a hardware module does.
type opaqueSigner struct {
	crypto.Signer
	err error
}

func (s opaqueSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if s.err != nil {
		return nil, s.err
	}
	return s.Signer.Sign(random, message, options)
}

func TestKeySignerSignsBatchesAndHandshakes(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}})
		network.CommitContinuously(blockInterval)
		config := network.GetClientConfig(0)
		config.Key, config.KeySigner = nil, opaqueSigner{Signer: credential.ConvertKey(config.Key)}
		requireSettled(t, startSubmission(t, apitest.NewClient(t, config), apitest.NewTransfer(0, 1)))

		var err error
		config.KeySigner, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		_, err = client.New(config)
		require.ErrorContains(t, err, "expected ed25519.PublicKey")
	})
}

func TestFailureOfKeySignerIsReturnedAndIsNotPending(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		config := apitest.Start(t, apitest.Options{}).GetClientConfig(0)
		signer := &opaqueSigner{Signer: credential.ConvertKey(config.Key)}
		config.Key, config.KeySigner = nil, signer
		c := apitest.NewClient(t, config)
		signer.err = errors.New("token removed")
		_, err := c.Submit(t.Context(), apitest.NewTransfer(0, 1))
		require.ErrorIs(t, err, signer.err)
		require.NotErrorAs(t, err, new(*client.PendingError))
	})
}

func TestKeysLoadFromMemory(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		expected := apitest.Start(t, apitest.Options{}).GetClientConfig(0).Key
		data, err := keyfile.Encode(expected)
		require.NoError(t, err)
		parsed, err := client.ParseKey(data)
		require.NoError(t, err)
		converted, err := client.NewKey(credential.ConvertKey(expected))
		require.NoError(t, err)
		require.Equal(t, []*client.PrivateKey{expected, expected}, []*client.PrivateKey{parsed, converted})
		_, err = client.ParseKey(data[1:])
		require.ErrorContains(t, err, "no PEM block")
	})
}

func TestAmountsParseAndFormatWithoutAnotherPackage(t *testing.T) {
	t.Parallel()
	euro := client.Currency{Code: "EUR", Decimals: 2}
	amount, err := client.ParseAmount("12.50", euro)
	require.NoError(t, err)
	require.EqualValues(t, 1250, amount)
	require.Equal(t, "12.50", client.FormatAmount(amount, euro))
	_, err = client.ParseAmount("12.505", euro)
	require.Error(t, err)
}
