package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/apiaddress"
)

// wireVersion is the version of the identity, the greeting and the framing.
const wireVersion = 1

const (
	// TagIdentity starts the bytes that a consensus key signs for a process.
	TagIdentity    = "wickerline/1/peer-identity\x00"
	identityScheme = "wickerline"
	// MaxIdentityKeys bounds the current and staged keys of a validator.
	MaxIdentityKeys = 8
)

// identity is what a process claims in its certificate. The TLS key is generated per process, and
// each consensus key signs it. A validator thus proves its current and its staged key on one
// connection, which stays valid across the rotation and suits peers on either side of it.
type identity struct {
	incarnationID chain.Hash
	name          string
	bootNonce     uint64
	proofs        []keyProof
	// apiAddresses travel in an extension of the certificate.
	apiAddresses []*chain.APIAddress
	// listenAddress is the locality of the certificate's subject, if the keys are in a remote signer.
	listenAddress string
}

type keyProof struct {
	key       chain.PublicKey
	signature chain.Signature
}

func (p keyProof) EncodeTo(w *codec.Writer) {
	p.key.EncodeTo(w)
	w.PutFixed(p.signature[:])
}

func (i *identity) encodeClaims(w *codec.Writer) {
	w.PutUint8(wireVersion)
	i.incarnationID.EncodeTo(w)
	w.PutString8(i.name)
	w.PutUint64(i.bootNonce)
}

func (i *identity) EncodeTo(w *codec.Writer) {
	i.encodeClaims(w)
	codec.PutList(w, i.proofs)
}

func readIdentity(r *codec.Reader) *identity {
	r.ReadVersion("peer wire", wireVersion)
	i := &identity{incarnationID: chain.ReadHash(r), name: r.ReadString8(), bootNonce: r.ReadUint64()}
	i.proofs = codec.ReadList(r, len(chain.PublicKey{})+len(chain.Signature{}), func(r *codec.Reader) keyProof {
		return keyProof{chain.ReadPublicKey(r), chain.ReadSignature(r)}
	})
	if len(i.proofs) > MaxIdentityKeys {
		r.Fail("identity has %d keys; the limit is %d", len(i.proofs), MaxIdentityKeys)
	}
	return i
}

func (i *identity) buildSignedMessage(tlsKey ed25519.PublicKey) []byte {
	w := &codec.Writer{Buffer: []byte(TagIdentity)}
	i.encodeClaims(w)
	w.PutFixed(tlsKey)
	return w.Buffer
}

func (i *identity) listKeys() (keys []chain.PublicKey) {
	for _, proof := range i.proofs {
		keys = append(keys, proof.key)
	}
	return keys
}

// wrapIdentity returns a self-signed certificate with the identity as its one URI.
func wrapIdentity(local *identity, privateKey ed25519.PrivateKey) (tls.Certificate, error) {
	uri := &url.URL{Scheme: identityScheme, Opaque: base64.RawURLEncoding.EncodeToString(codec.Encode(local))}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), URIs: []*url.URL{uri}}
	template.ExtraExtensions = append(template.ExtraExtensions, apiaddress.BuildExtension(local.apiAddresses))
	template.Subject = GetLocalVersion().buildSubject()
	if local.listenAddress != "" {
		template.Subject.Locality = []string{local.listenAddress}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, err
}

// authenticate returns the admitted peer that certificate belongs to. TLS proves that the remote end
// holds the certificate's private key.
func (m *Mesh) authenticate(certificate *x509.Certificate) (*peer, *identity, error) {
	tlsKey, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return nil, nil, errors.New("certificate is not a validator's")
	}
	encoded, err := base64.RawURLEncoding.DecodeString(certificate.URIs[0].Opaque)
	if err != nil {
		return nil, nil, fmt.Errorf("decode the certificate's identity: %w", err)
	}
	remote, err := codec.Decode(encoded, readIdentity)
	if err != nil {
		return nil, nil, err
	}
	if expectedID := m.config.getIncarnationID(); remote.incarnationID != expectedID {
		m.incarnationMismatchAt.Store(new(time.Now()))
		return nil, nil, fmt.Errorf("peer %.32q is on chain %s; expected chain %s; the genesis files or their "+
			"restart records differ", remote.name, remote.incarnationID, expectedID)
	}
	if err := checkPeerVersion(m, remote.name, certificate); err != nil {
		return nil, nil, err
	}
	p := m.findPeer(remote.name)
	if p == nil || !p.getRecord().admits(remote) {
		return nil, nil, unknownKeyError{remote, m.findDistantObserver(remote, tlsKey)}
	}
	if err := remote.verifyProofs(tlsKey); err != nil {
		return nil, nil, err
	}
	remote.apiAddresses = apiaddress.ReadCertificate(certificate)
	remote.listenAddress = strings.Join(certificate.Subject.Locality, "")
	return p, remote, nil
}

func (i *identity) verifyProofs(tlsKey ed25519.PublicKey) error {
	message := i.buildSignedMessage(tlsKey)
	for _, proof := range i.proofs {
		if !ed25519.Verify(proof.key[:], message, proof.signature[:]) {
			return fmt.Errorf("peer %q has an invalid proof for key %s", i.name, proof.key)
		}
	}
	return nil
}

func (c *Config) getIncarnationID() chain.Hash {
	return chain.Incarnation{ChainID: c.ChainID, Restarts: c.Restarts}.GetID()
}

// HasIncarnationMismatch reports whether a handshake of the last minute named another incarnation. The remote end of
// such a handshake is not authenticated.
func (m *Mesh) HasIncarnationMismatch() bool {
	return isWithinLastMinute(m.incarnationMismatchAt.Load())
}
