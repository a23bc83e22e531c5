package remotesigner

import (
	"fmt"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/voter"
)

// minSlowSignatureTime is the time from which callTimeout does not cover the largest request.
const minSlowSignatureTime = callTimeout / (2 * voter.MaxRequestBallots)

var errKeyTimeout = fmt.Errorf("the key's token has not answered within %s", callTimeout)

// keyGuard keeps a hung token from holding the session's mutex or the signer's connections, which the other keys need.
// The zero value is ready for use.
type keyGuard struct {
	mutex        sync.Mutex
	runningCount int
	// isUnresponsive means that a call has exceeded callTimeout, and that none has since succeeded or failed within it.
	isUnresponsive bool
	// durations holds those of the last two signatures, so that one pause of the token lengthens no timeout.
	durations [2]time.Duration
}

func (g *keyGuard) recordSignature(duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.durations = [2]time.Duration{g.durations[1], duration}
}

// getDelay returns the time to allow for a signature, which may wait for another. It is 0 for a usual token.
func (g *keyGuard) getDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if duration := min(g.durations[0], g.durations[1]); duration >= minSlowSignatureTime {
		return 2 * duration
	}
	return 0
}

type signatureResult struct {
	signature chain.Signature
	err       error
}

// signWithTimeout waits for sign at most callTimeout and getDelay, after which the validator has abandoned its request.
// While the key is unresponsive it fails at once, and one call at a time runs in the background to detect the recovery.
func (g *keyGuard) signWithTimeout(sign func() (chain.Signature, error)) (chain.Signature, error) {
	results := make(chan signatureResult, 1)
	g.mutex.Lock()
	isUnresponsive := g.isUnresponsive
	if !isUnresponsive || g.runningCount == 0 {
		g.runningCount++
		go g.runCall(sign, results)
	}
	g.mutex.Unlock()
	if isUnresponsive {
		return chain.Signature{}, errKeyTimeout
	}
	select {
	case result := <-results:
		return result.signature, result.err
	case <-time.After(callTimeout + g.getDelay()):
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isUnresponsive = g.isUnresponsive || len(results) == 0
	return chain.Signature{}, errKeyTimeout
}

func (g *keyGuard) runCall(sign func() (chain.Signature, error), results chan<- signatureResult) {
	startedAt := time.Now()
	signature, err := sign()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.runningCount--
	g.isUnresponsive = err != nil && time.Since(startedAt) >= callTimeout
	results <- signatureResult{signature, err}
}
