package remotesigner

import (
	"crypto"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
)

// hungKey is a key whose calls return only after resumed is closed.
type hungKey struct {
	crypto.Signer
	resumed   chan struct{}
	callCount atomic.Int64
}

func (k *hungKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	k.callCount.Add(1)
	<-k.resumed
	return k.Signer.Sign(random, message, options)
}

func TestHungTokenOfAnInactiveKeyBlocksNeitherSessionsNorTheOtherKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.stop()
	inactiveKey := chain.GeneratePrivateKey()
	hung := &hungKey{Signer: credential.ConvertKey(inactiveKey), resumed: make(chan struct{})}
	resumeToken := sync.OnceFunc(func() { close(hung.resumed) })
	defer resumeToken()
	f.keys = []crypto.Signer{hung, credential.ConvertKey(f.consensusKey)}
	f.startServer()
	c := f.newIdleClient(f.config)
	f.waitForSession(c)
	statement := []byte(credential.TagAuthorityKey)
	for range maxConnections {
		_, err := c.SignStatement(inactiveKey.GetPublicKey(), statement)
		require.ErrorContains(t, err, errKeyTimeout.Error())
	}
	require.EqualValues(t, 1, hung.callCount.Load())
	f.waitForSession(c)
	require.Empty(t, f.signBallot(c, f.buildRequest(chain.StepPrevote, 0, chain.Hash{7})).Refusal)

	resumeToken()
	require.Eventually(t, func() bool {
		_, err := c.SignStatement(inactiveKey.GetPublicKey(), statement)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestTimeoutFollowsATokenThatIsSlowTwiceInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var signingTime time.Duration
		key := chain.PublicKey{1}
		k := &keeper{publicKeys: []chain.PublicKey{key}, keys: map[chain.PublicKey]signFunction{
			key: func([]byte) (chain.Signature, error) {
				time.Sleep(signingTime)
				return chain.Signature{1}, nil
			},
		}}
		for index, step := range []struct {
			signingTime time.Duration
			expected    error
		}{
			{time.Hour, errKeyTimeout}, {3 * time.Second, errKeyTimeout}, {3 * time.Second, nil}, {7 * time.Second, nil},
			{time.Minute, errKeyTimeout}, {0, nil}, {3 * time.Second, errKeyTimeout},
		} {
			signingTime = step.signingTime
			_, err := k.signWithTimeout(key, nil)
			require.ErrorIs(t, err, step.expected, "step %d", index)
			time.Sleep(step.signingTime) // The call ends in the background.
			synctest.Wait()
		}
	})
}

// slowKey takes longer than callTimeout for each signature.
type slowKey struct{ crypto.Signer }

func (k slowKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(callTimeout + 100*time.Millisecond)
	return k.Signer.Sign(random, message, options)
}

func TestTokenSlowerThanTheCallTimeoutSignsBallots(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.stop()
	f.keys = []crypto.Signer{slowKey{credential.ConvertKey(f.consensusKey)}}
	f.startServer()
	c := f.newIdleClient(f.config)
	f.waitForSession(c)
	require.Empty(t, f.signBallot(c, f.buildRequest(chain.StepPrevote, 0, chain.Hash{7})).Refusal)
}
