package credential

import (
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"net/url"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

const (
	// TagServerKey precedes the SubjectPublicKeyInfo of a server key that a consensus key vouches for.
	TagServerKey      = "wickerline/2/api-server-key\x00"
	endorsementScheme = "wickerline-key"
)

// RemoteKey is a consensus key in another process. While it is unavailable or busy, the API presents its P-256 server
// key with the consensus key's endorsement, so that the SDK still connects.
type RemoteKey interface {
	crypto.Signer
	IsAvailable() bool
}

// endorseServerKey returns the URI that carries consensusKey and its signature on serverKey.
func endorseServerKey(consensusKey crypto.Signer, serverKey crypto.PublicKey) (*url.URL, error) {
	encodedKey, err := x509.MarshalPKIXPublicKey(serverKey)
	if err != nil {
		return nil, err
	}
	signature, err := consensusKey.Sign(nil, append([]byte(TagServerKey), encodedKey...), &ed25519.Options{})
	endorsement := slices.Concat(consensusKey.Public().(ed25519.PublicKey), signature)
	return &url.URL{Scheme: endorsementScheme, Opaque: base64.RawURLEncoding.EncodeToString(endorsement)}, err
}

// ReadServerKey returns the key that the API's server holds, or that has endorsed the key that it holds.
func ReadServerKey(state tls.ConnectionState) (chain.PublicKey, error) {
	_, key, err := ReadPeer(state)
	if err == nil || len(state.PeerCertificates) == 0 {
		return key, err
	}
	certificate := state.PeerCertificates[0]
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != endorsementScheme {
		return key, err
	}
	endorsement, err := base64.RawURLEncoding.DecodeString(certificate.URIs[0].Opaque)
	message := append([]byte(TagServerKey), certificate.RawSubjectPublicKeyInfo...)
	if err != nil || len(endorsement) < len(key) ||
		!ed25519.Verify(endorsement[:len(key)], message, endorsement[len(key):]) {
		return key, errors.New("server certificate has an invalid endorsement")
	}
	return chain.PublicKey(endorsement), nil
}
