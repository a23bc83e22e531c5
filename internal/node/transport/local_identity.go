package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
)

// A peer prefers the process of a firm that it has not seen before, and refuses one that it has displaced. With a
// remote signer that can be the wrong one. So a refused process that holds the signer's session takes a new boot nonce,
// and displaces the other. The other cannot do the same, since it has no session.
const (
	// minRenewalInterval bounds the displacements between two processes that each have a signer.
	minRenewalInterval = time.Second
	// missingProofRetryInterval is the time between attempts to add a key that has failed to sign.
	missingProofRetryInterval = 5 * time.Second
)

// localIdentity is the identity of this process with its certificate.
type localIdentity struct {
	identity
	certificate tls.Certificate
}

// getRemoteKey returns a key in the remote signer, or nil if the keys are local.
func (c *Config) getRemoteKey() credential.RemoteKey {
	key, _ := c.Keys[0].(credential.RemoteKey)
	return key
}

// createIdentity proves each key that signs, since the token of a staged or retired key may be unavailable.
func (m *Mesh) createIdentity(bootNonce uint64) (*localIdentity, error) {
	config := &m.config
	tlsKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	local := &localIdentity{identity: identity{
		incarnationID: config.getIncarnationID(), name: config.Name, bootNonce: bootNonce,
		apiAddresses: slices.Clone(config.APIAddresses),
	}}
	if config.getRemoteKey() != nil {
		local.listenAddress = m.GetAddress()
	}
	var failures error
	for _, signer := range config.Keys {
		var attempt externalkey.Attempt
		key := attempt.Wrap(signer)
		proof := keyProof{key.GetPublicKey(), key.Sign(local.buildSignedMessage(tlsKey))}
		apiAddresses := local.apiAddresses
		var err error
		if attempt.Err == nil && config.getRemoteKey() != nil {
			apiAddresses, err = local.addAPIAddress(config.ChainID, key)
		}
		if failure := errors.Join(attempt.Err, err); failure != nil {
			failures = errors.Join(failures, fmt.Errorf("sign the peer identity with key %s: %w", proof.key, failure))
			continue
		}
		local.proofs = append(local.proofs, proof)
		local.apiAddresses = apiAddresses
	}
	if len(local.proofs) == 0 {
		return nil, failures
	}
	local.certificate, err = wrapIdentity(&local.identity, privateKey)
	return local, err
}

// addAPIAddress returns the published records, with one for key if that was unavailable when the others were signed.
func (l *localIdentity) addAPIAddress(chainID chain.Hash, key chain.SigningKey) ([]*chain.APIAddress, error) {
	records := l.apiAddresses
	hasKey := func(record *chain.APIAddress) bool { return record.Key == key.GetPublicKey() }
	if len(records) == 0 || slices.ContainsFunc(records, hasKey) {
		return records, nil
	}
	record, err := chain.SignAPIAddress(chainID, l.name, records[0].URL, time.Now().UnixMilli(), key)
	return append(records, record), err
}

// recordRefusal notes that a peer has refused the identity of c as a duplicate.
func (c *connection) recordRefusal() {
	m := c.peer.mesh
	m.counters.refusedAsDuplicate.Add(1)
	if c.local.bootNonce != m.local.Load().bootNonce {
		return
	}
	m.refusedAsDuplicateAt.Store(new(time.Now()))
	select {
	case m.refusals <- struct{}{}:
	default:
	}
}

// maintainIdentity renews the identity of a process whose keys are in the remote signer of key.
func (m *Mesh) maintainIdentity(key credential.RemoteKey) {
	var renewedAt time.Time
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-m.refusals:
			if key.IsAvailable() && time.Since(renewedAt) >= minRenewalInterval && m.renewIdentity(rand.Uint64(), 1) {
				renewedAt = time.Now()
				m.refusedAsDuplicateAt.Store(nil)
				m.config.Logger.Warn("replacing another process of this validator at the peers, " +
					"since this one holds the remote signer's session")
			}
		case <-time.After(missingProofRetryInterval):
			if current := m.local.Load(); len(current.proofs) < len(m.config.Keys) {
				m.renewIdentity(current.bootNonce, len(current.proofs)+1)
			}
		}
	}
}

// renewIdentity reports whether new connections get an identity with bootNonce and at least minProofCount keys.
func (m *Mesh) renewIdentity(bootNonce uint64, minProofCount int) bool {
	local, err := m.createIdentity(bootNonce)
	if err != nil || len(local.proofs) < minProofCount {
		return false
	}
	m.local.Store(local)
	for _, p := range *m.peers.Load() {
		p.restartDial()
	}
	return true
}
