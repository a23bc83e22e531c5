package credential

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// A delegated credential is a chain of two certificates: one for a TLS key of any type, signed by a payment
// key, and one that holds that payment key. It serves TLS libraries without Ed25519, and keeps the payment
// key out of proxies. The TLS key opens connections as the signer, but cannot sign an operation.

// delegationBackdating allows for a validator whose clock is behind the issuer's.
const delegationBackdating = time.Hour

// IssueDelegation returns the certificate chain, in DER, by which tlsKey connects as signer until expiry.
func IssueDelegation(
	signer string,
	paymentKey crypto.Signer,
	tlsKey crypto.PublicKey,
	expiry time.Time,
) ([][]byte, error) {
	issuerTemplate := &x509.Certificate{
		Subject:   pkix.Name{CommonName: signer, OrganizationalUnit: []string{"payment key"}},
		NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: signer}, NotBefore: time.Now().Add(-delegationBackdating), NotAfter: expiry,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	issuer, issuerErr := x509.CreateCertificate(
		rand.Reader,
		issuerTemplate,
		issuerTemplate,
		paymentKey.Public(),
		paymentKey,
	)
	leaf, leafErr := x509.CreateCertificate(rand.Reader, template, issuerTemplate, tlsKey, paymentKey)
	return [][]byte{leaf, issuer}, errors.Join(issuerErr, leafErr)
}

func isDelegated(state tls.ConnectionState) bool {
	return len(state.PeerCertificates) > 1 && state.PeerCertificates[0].PublicKeyAlgorithm != x509.Ed25519
}

// getLeafAndIssuer takes the last certificate as the issuer, since some clients repeat the leaf in the chain.
func getLeafAndIssuer(state tls.ConnectionState) (leaf, issuer *x509.Certificate) {
	return state.PeerCertificates[0], state.PeerCertificates[len(state.PeerCertificates)-1]
}

// ReadClient returns the signer and the payment key that a client's certificates name. For a delegated
// credential they are authentic only if VerifyDelegation has passed on the same connection.
func ReadClient(state tls.ConnectionState) (signer string, key chain.PublicKey, err error) {
	if !isDelegated(state) {
		return ReadPeer(state)
	}
	leaf, issuer := getLeafAndIssuer(state)
	paymentKey, isEd25519 := issuer.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return "", key, fmt.Errorf(
			"last certificate has a %s key; expected an Ed25519 payment key",
			issuer.PublicKeyAlgorithm,
		)
	}
	if now := time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return "", key, fmt.Errorf("client certificate is valid only from %s to %s",
			leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	return leaf.Subject.CommonName, chain.PublicKey(paymentKey), nil
}

// VerifyDelegation checks that the payment key of a delegated credential signed the client's certificate.
func VerifyDelegation(state tls.ConnectionState) error {
	if !isDelegated(state) {
		return nil
	}
	leaf, issuer := getLeafAndIssuer(state)
	if err := issuer.CheckSignature(leaf.SignatureAlgorithm, leaf.RawTBSCertificate, leaf.Signature); err != nil {
		return fmt.Errorf("client certificate is not signed by the payment key: %w", err)
	}
	return nil
}
