// Package credential maps chain keys to the TLS certificates of the API. Each side reads a key out of the
// peer's certificate and looks it up on chain, and the TLS handshake proves that the peer holds it. For
// stock TLS libraries, see Authority and IssueDelegation.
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
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageDigitalSignature,
		NotBefore: validFrom, NotAfter: validUntil,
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
