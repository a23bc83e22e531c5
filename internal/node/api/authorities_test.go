package api

import (
	"crypto"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
)

type failingKey struct {
	crypto.Signer
	err error
}

func (k *failingKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if k.err != nil {
		return nil, k.err
	}
	return k.Signer.Sign(random, message, options)
}

func TestKeyThatFailsAtTheStartGetsItsAuthorityOnceItIsActive(t *testing.T) {
	current := credential.ConvertKey(chain.GeneratePrivateKey())
	staged := &failingKey{credential.ConvertKey(chain.GeneratePrivateKey()), errors.New("the token is unavailable")}
	stagedKey := externalkey.GetPublicKey(staged)
	_, err := newAuthoritySet("firm", []crypto.Signer{staged})
	require.ErrorContains(t, err, stagedKey.String())

	set, err := newAuthoritySet("firm", []crypto.Signer{staged, current})
	require.NoError(t, err)
	currentAuthority := set.selectAuthority(externalkey.GetPublicKey(current))
	require.NotNil(t, currentAuthority)
	staged.err = nil
	require.NotSame(t, currentAuthority, set.selectAuthority(stagedKey))
}
