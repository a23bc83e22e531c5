// Package credential maps chain keys to the self-signed TLS certificates of the API. There is no
// certificate authority: each side reads the key out of the peer's certificate and looks it up on
// chain, and the TLS handshake proves that the peer holds it.
package credential

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// BuildCertificate returns a self-signed certificate for key, with name as its common name.
func BuildCertificate(name string, key *chain.PrivateKey) (tls.Certificate, error) {
	return BuildSignerCertificate(name, ConvertKey(key))
}

// ConvertKey returns key as the standard library's type.
func ConvertKey(key *chain.PrivateKey) ed25519.PrivateKey {
	seed := key.GetSeed()
	return ed25519.NewKeyFromSeed(seed[:])
}

// BuildSignerCertificate is BuildCertificate for an Ed25519 key that may be held elsewhere.
func BuildSignerCertificate(name string, privateKey crypto.Signer) (tls.Certificate, error) {
	// The chain decides how long a key is valid, so the certificate does not expire (RFC 5280, 4.1.2.5).
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageDigitalSignature,
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create certificate for %s: %w", name, err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, nil
}

// ReadPeer returns the common name and the key of the peer's certificate.
func ReadPeer(state tls.ConnectionState) (name string, key chain.PublicKey, err error) {
	if len(state.PeerCertificates) == 0 {
		return "", key, errors.New("peer sent no certificate")
	}
	certificate := state.PeerCertificates[0]
	publicKey, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return "", key, fmt.Errorf("peer certificate has a %s key; expected Ed25519", certificate.PublicKeyAlgorithm)
	}
	return certificate.Subject.CommonName, chain.PublicKey(publicKey), nil
}

// ComputePin returns key in the form of curl's --pinnedpubkey.
func ComputePin(key chain.PublicKey) (string, error) {
	encoded, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(key[:]))
	digest := sha256.Sum256(encoded)
	return "sha256//" + base64.StdEncoding.EncodeToString(digest[:]), err
}

// IsLoopbackHost reports whether host is "localhost" or a loopback address, the only hosts on which
// the API works without TLS.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}
