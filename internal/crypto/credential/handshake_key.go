package credential

import (
	"crypto"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// TLS 1.3 makes the server sign before the client has shown a key, and a RemoteKey may take milliseconds for that on
// the token that also signs votes. So handshakes get a bounded part of its time.
const (
	trustedSigningPerSecond   = 500 * time.Millisecond
	untrustedSigningPerSecond = 100 * time.Millisecond
	// signingBurst also bounds the queue of each kind of source.
	signingBurst = time.Second
	// A signature counts as long as the last one took, within these bounds.
	minSigningCost, maxSigningCost = time.Millisecond, signingBurst / 4
)

// handshakeKey is a RemoteKey with budgets, in microseconds, for the handshakes that it signs.
type handshakeKey struct {
	RemoteKey
	trustedBudget, untrustedBudget *rate.Limiter
	// mutex keeps the wait for other handshakes out of lastDuration, which is a time.Duration.
	mutex        sync.Mutex
	lastDuration atomic.Int64
}

func newHandshakeKey(key RemoteKey) *handshakeKey {
	newBudget := func(perSecond time.Duration) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(perSecond.Microseconds()), int(signingBurst.Microseconds()))
	}
	return &handshakeKey{
		RemoteKey:     key,
		trustedBudget: newBudget(trustedSigningPerSecond), untrustedBudget: newBudget(untrustedSigningPerSecond),
	}
}

// tryReserve reports whether the key may sign one more handshake now, and if so charges it.
func (k *handshakeKey) tryReserve(isTrustedSource bool) bool {
	budget := k.untrustedBudget
	if isTrustedSource {
		budget = k.trustedBudget
	}
	cost := min(max(time.Duration(k.lastDuration.Load()), minSigningCost), maxSigningCost)
	return k.IsAvailable() && budget.AllowN(time.Now(), int(cost.Microseconds()))
}

// Sign implements crypto.Signer.
func (k *handshakeKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	start := time.Now()
	signature, err := k.RemoteKey.Sign(random, message, options)
	k.lastDuration.Store(int64(time.Since(start)))
	return signature, err
}
