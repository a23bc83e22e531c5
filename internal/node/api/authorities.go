package api

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
)

// authorityRetryInterval bounds the signatures that handshakes cause while the active key's token is unavailable.
const authorityRetryInterval = time.Second

// authoritySet holds the certificate authority of each consensus key. A key that cannot sign at the start gets its
// authority when a handshake needs it. It is safe for concurrent use.
type authoritySet struct {
	name     string
	entries  map[chain.PublicKey]*authorityEntry
	fallback *credential.Authority // That of the first key that signed at the start.
	retries  *rate.Limiter
}

type authorityEntry struct {
	key       crypto.Signer
	authority atomic.Pointer[credential.Authority]
}

func (e *authorityEntry) createAuthority(name string) error {
	authority, err := credential.NewAuthority(name, e.key)
	if err != nil {
		return fmt.Errorf("consensus key %s: %w", externalkey.GetPublicKey(e.key), err)
	}
	e.authority.CompareAndSwap(nil, authority)
	return nil
}

// newAuthoritySet fails only if none of keys signs.
func newAuthoritySet(name string, keys []crypto.Signer) (*authoritySet, error) {
	set := &authoritySet{
		name: name, entries: map[chain.PublicKey]*authorityEntry{},
		retries: rate.NewLimiter(rate.Every(authorityRetryInterval), 1),
	}
	var failures error
	for _, key := range keys {
		entry := &authorityEntry{key: key}
		set.entries[externalkey.GetPublicKey(key)] = entry
		failures = errors.Join(failures, entry.createAuthority(name))
		set.fallback = cmp.Or(set.fallback, entry.authority.Load())
	}
	if set.fallback == nil {
		return nil, failures
	}
	return set, nil
}

// selectAuthority returns the authority of activeKey, or the fallback if that key is absent or has never signed.
func (s *authoritySet) selectAuthority(activeKey chain.PublicKey) *credential.Authority {
	entry := s.entries[activeKey]
	if entry == nil {
		return s.fallback
	}
	if entry.authority.Load() == nil && s.retries.Allow() {
		_ = entry.createAuthority(s.name) // The validator reports a key that does not sign.
	}
	return cmp.Or(entry.authority.Load(), s.fallback)
}
