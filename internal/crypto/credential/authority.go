package credential

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"
)

// TagAuthorityKey is signed to derive the authority's key. That signature is a secret, and is never sent.
const TagAuthorityKey = "wickerline/1/api-authority-key\x00"

// The chain decides how long a key is valid, so certificates do not expire (RFC 5280, 4.1.2.5).
var validFrom, validUntil = time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// Authority issues a validator's server certificates. Stock TLS clients need what a bare consensus key does
// not give them: a CA certificate to trust, a subjectAltName and, with BoringSSL, a key other than Ed25519.
// The authority's P-256 key is derived from the consensus key, so it needs no file and survives a lost disk.
type Authority struct {
	name         string
	certificate  *x509.Certificate
	key          *ecdsa.PrivateKey
	consensusKey crypto.Signer
	// serverKey serves the clients that do not accept Ed25519.
	serverKey *ecdsa.PrivateKey
	// remoteKey and endorsements are nil unless consensusKey is a RemoteKey.
	remoteKey    *handshakeKey
	endorsements []*url.URL
}

// NewAuthority returns the authority of the firm called name, for one of its Ed25519 consensus keys.
func NewAuthority(name string, consensusKey crypto.Signer) (*Authority, error) {
	a := &Authority{name: name, consensusKey: consensusKey}
	var err error
	if a.key, err = deriveAuthorityKey(consensusKey); err != nil {
		return nil, fmt.Errorf("derive the API's certificate authority: %w", err)
	}
	if a.serverKey, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, err
	}
	if remote, isRemote := consensusKey.(RemoteKey); isRemote {
		a.remoteKey = newHandshakeKey(remote)
		a.consensusKey = a.remoteKey
		endorsement, err := endorseServerKey(a.consensusKey, a.serverKey.Public())
		if err != nil {
			return nil, fmt.Errorf("endorse the API's server key: %w", err)
		}
		a.endorsements = append(a.endorsements, endorsement)
	}
	template := &x509.Certificate{
		// The key is in the subject, so that the authorities of two keys never look like one in a bundle.
		Subject:   pkix.Name{CommonName: name, OrganizationalUnit: []string{fmt.Sprintf("%x", consensusKey.Public())}},
		NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, a.key.Public(), a.key)
	if err == nil {
		a.certificate, err = x509.ParseCertificate(encoded)
	}
	return a, err
}

func deriveAuthorityKey(consensusKey crypto.Signer) (*ecdsa.PrivateKey, error) {
	secret, err := consensusKey.Sign(nil, []byte(TagAuthorityKey), &ed25519.Options{})
	if err != nil {
		return nil, err
	}
	// One scalar in 2^32 is out of range.
	for attempt := 0; ; attempt++ {
		scalar, err := hkdf.Key(sha256.New, secret, nil, fmt.Sprint(attempt), 32)
		if err != nil {
			return nil, err
		}
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar); err == nil {
			return key, nil
		}
	}
}

// IssueCertificate returns the certificate for hello, followed by the authority's. It holds the consensus
// key if the client accepts Ed25519. A validator does not know the names under which clients reach it, so
// the certificate is valid for the name that the client asks for, the address that it connected to, and the
// firm's name. The authority, not the name, identifies the validator. isTrustedSource means that a member has
// authenticated from the client's address.
func (a *Authority) IssueCertificate(hello *tls.ClientHelloInfo, isTrustedSource bool) (*tls.Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "wickerline-validator"}, DNSNames: []string{a.name},
		NotBefore: validFrom, NotAfter: validUntil,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if address := net.ParseIP(hello.ServerName); address != nil {
		template.IPAddresses = append(template.IPAddresses, address)
	} else if hello.ServerName != "" {
		template.DNSNames = append(template.DNSNames, hello.ServerName)
	}
	if local, isTCP := hello.Conn.LocalAddr().(*net.TCPAddr); isTCP {
		template.IPAddresses = append(template.IPAddresses, local.IP)
	}
	key := crypto.Signer(a.serverKey)
	if slices.Contains(hello.SignatureSchemes, tls.Ed25519) &&
		(a.remoteKey == nil || a.remoteKey.tryReserve(isTrustedSource)) {
		key = a.consensusKey
	} else {
		template.URIs = a.endorsements
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	return &tls.Certificate{Certificate: [][]byte{encoded, a.certificate.Raw}, PrivateKey: key}, err
}
