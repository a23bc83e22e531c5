package gateway

import (
	"crypto"
	"crypto/tls"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"
)

// LimitHandshakes returns certificate with a key that signs on at most half of the cores, for the newest handshake
// first. When thousands of callers reconnect at once, requests and the load balancer's check then still get an answer.
func LimitHandshakes(certificate tls.Certificate) tls.Certificate {
	if key, isSigner := certificate.PrivateKey.(crypto.Signer); isSigner {
		certificate.PrivateKey = &limitedSigner{Signer: key, freeCount: max(runtime.GOMAXPROCS(0)/2, 1)}
	}
	return certificate
}

type limitedSigner struct {
	crypto.Signer
	mutex     sync.Mutex
	freeCount int
	// waiters has the oldest first. maxConnections bounds it.
	waiters []chan struct{}
}

func (s *limitedSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if !s.acquireSlot() {
		return nil, errors.New("too many TLS handshakes are in progress")
	}
	defer s.releaseSlot()
	return s.Signer.Sign(random, digest, options)
}

// acquireSlot reports false after headerTimeout, when the server ends the handshake anyway.
func (s *limitedSigner) acquireSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount > 0 {
		s.freeCount--
		return true
	}
	signal := make(chan struct{})
	s.waiters = append(s.waiters, signal)
	s.mutex.Unlock()
	select {
	case <-signal:
		s.mutex.Lock()
		return true
	case <-time.After(headerTimeout):
	}
	s.mutex.Lock()
	index := slices.Index(s.waiters, signal)
	if index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
	}
	return index < 0 // releaseSlot has chosen this waiter meanwhile.
}

func (s *limitedSigner) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.waiters) - 1; last >= 0 {
		close(s.waiters[last])
		s.waiters = s.waiters[:last]
	} else {
		s.freeCount++
	}
}
