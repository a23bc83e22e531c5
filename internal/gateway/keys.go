package gateway

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
)

// keyState is the result of comparing the gateway's keys with the firm's, as of the block at height or a later one.
type keyState struct {
	height uint64
	// hasHadKeys means that the gateway has had the firm's encryption keys. err is why it must not serve, or nil.
	hasHadKeys bool
	err        error
	role       chain.KeyRole
}

// keyMonitor follows the firm's keys on the chain.
type keyMonitor struct {
	config   *Config
	importer *importer.Importer
	// lock serializes the reads that replace latest.
	lock   *semaphore.Weighted
	latest atomic.Pointer[keyState]
	// signingErr is the result of the last probeSigning.
	signingErr atomic.Pointer[error]
}

func newKeyMonitor(config *Config, payments *importer.Importer) *keyMonitor {
	k := &keyMonitor{config: config, importer: payments, lock: semaphore.NewWeighted(1)}
	k.latest.Store(new(keyState))
	k.signingErr.Store(new(error))
	return k
}

// getError returns why the gateway cannot decrypt or sign, or nil.
func (k *keyMonitor) getError() error { return cmp.Or(k.latest.Load().err, *k.signingErr.Load()) }

// signingProbe has a tag that no other signed message has, so its signature authorizes nothing.
const signingProbe = "wickerline/gateway-probe\x00"

// probeSigning notices a token that has failed. Open connections need no signature, so reads would not.
func (k *keyMonitor) probeSigning(ctx context.Context) (err error) {
	if k.config.Key == nil {
		return nil
	}
	reportTimeout := func() { k.signingErr.Store(new(errors.New("the payment key does not answer"))) }
	defer time.AfterFunc(maxViewAge, reportTimeout).Stop()
	results := make(chan error, 1)
	go func() {
		_, err := k.config.Key.Sign(nil, []byte(signingProbe), crypto.Hash(0))
		results <- err
	}()
	select {
	case err = <-results:
	case <-ctx.Done():
	}
	if err != nil {
		err = fmt.Errorf("the payment key cannot sign: %w", err)
	}
	k.signingErr.Store(&err)
	return err
}

// refreshKeys returns a state as of minHeight or later, which must not be above the client's verified height.
func (k *keyMonitor) refreshKeys(ctx context.Context, minHeight uint64) (*keyState, error) {
	if cached := k.latest.Load(); cached.height >= minHeight {
		return cached, nil
	}
	if err := k.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer k.lock.Release(1)
	previous := k.latest.Load()
	if previous.height >= minHeight {
		return previous, nil
	}
	latest := &keyState{height: max(minHeight, k.config.Importer.Client.GetVerifiedHeight())}
	ctx = client.WithMinHeight(ctx, latest.height)
	members, err := k.config.Importer.Client.ListMembers(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the firm's keys: %w", err)
	}
	member := members[k.config.Importer.Signer]
	if latest.role, err = k.config.FindKeyRole(ctx, member); err != nil {
		return nil, err
	}
	keyErr := k.checkEncryptionKeys(ctx, member)
	latest.hasHadKeys = previous.hasHadKeys || keyErr == nil
	// A read-only key without the firm's encryption key is meant to see no details.
	if keyErr != nil && (latest.hasHadKeys || !latest.role.IsReadOnly) {
		latest.err = fmt.Errorf("restart the gateway with the firm's present and earlier encryption keys: %w", keyErr)
	}
	if key := k.config.Key; key != nil && len(member.PaymentKeys) > 0 &&
		!slices.Contains(member.PaymentKeys, externalkey.GetPublicKey(key)) {
		latest.err = fmt.Errorf("%s is not a payment key of the firm; restart the gateway with one", externalkey.GetPublicKey(key))
	}
	k.latest.Store(latest)
	return latest, nil
}

// checkEncryptionKeys returns nil if the gateway has member's encryption key and its blinding key.
func (k *keyMonitor) checkEncryptionKeys(ctx context.Context, member chain.Member) error {
	if err := k.importer.CheckEncryptionKeys(ctx); errors.Is(err, client.ErrNoEncryptionKey) {
		return err
	}
	// That check uses the client's list of the members' keys, which may be 30 s old.
	key, err := encryption.ConvertPublicKey(member.EncryptionKey)
	if err != nil || !slices.Contains(k.config.Importer.Client.GetKeyring().ListPublicKeys(), key) {
		return fmt.Errorf("%w %s; add its file with --encryption-key", client.ErrNoEncryptionKey, member.EncryptionKey)
	}
	return nil
}

// checkKeysAt precedes a response with unreadable details from the block at height, which may be 0 if it has none. They
// may be for a key that the firm has published since the last refresh, and a hub would not read that event again.
func (k *keyMonitor) checkKeysAt(c *call, height uint64) error {
	if height == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), defaultWait)
	defer cancel()
	keys, err := k.refreshKeys(ctx, height)
	if err != nil {
		return err
	}
	return keys.err
}
